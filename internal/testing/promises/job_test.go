package promises

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// job is the input of `import`, or with lines that of `append --lines --key`.
type job struct {
	name, directory, jobID string
	entries                []entry
	// paths holds the files in the order in which they must be saved.
	paths []string
	lines []string
}

func (r *run) writeFile(path string, data []byte) {
	assert.NoError(r.t, os.MkdirAll(filepath.Dir(path), 0o700))
	assert.NoError(r.t, os.WriteFile(path, data, 0o600))
}

var jobSubdirectories = []string{"mon", "tue", "wed"}

// createJob draws names and contents from small sets, so that files share one or both.
func (c *testClient) createJob(parentDirectory string) *job {
	j := &job{name: fmt.Sprint("job", c.recordCount.Add(1))}
	j.directory = filepath.Join(parentDirectory, j.name)
	if c.random.IntN(3) == 0 {
		for range 1 + c.random.IntN(400) {
			line := fmt.Sprintf("%s %d%s", j.name, c.random.IntN(50), strings.Repeat(".", c.random.IntN(2)*1000))
			j.lines, j.entries = append(j.lines, line+"\n"), append(j.entries, newEntry([]byte(line), "", ""))
		}
		return j
	}
	if c.random.IntN(2) == 0 {
		j.jobID = j.name
	}
	contents := []recordID{c.allocateSmallRecord(), c.allocateAnyRecord(), c.allocateRecord(api.SideloadThresholdBytes)}
	for _, subdirectory := range jobSubdirectories {
		c.writeFile(filepath.Join(j.directory, subdirectory, ".part.sst.tmp"), []byte(j.name+" hidden"))
		for _, name := range []string{"part.sst", "sub/part.sst"}[:1+c.random.IntN(2)] {
			data := append([]byte(j.name+" "), contents[c.random.IntN(len(contents))].generateData()...)
			path := filepath.Join(j.directory, subdirectory, name)
			c.writeFile(path, data)
			j.paths, j.entries = append(j.paths, path), append(j.entries, newEntry(data, name, j.jobID))
		}
	}
	return j
}

// importTarget is a group and the history of the jobs that are sent to it.
type importTarget struct {
	run   *run
	group *client.Group

	mutex sync.Mutex
	importHistory
}

// newImportTarget takes the records below the group's first offset.
func (r *run) newImportTarget(name string, log []storedEntry) *importTarget {
	group, err := r.client.OpenGroup(r.ctx, name)
	require.NoError(r.t, err)
	return &importTarget{run: r, group: group, importHistory: importHistory{log: slices.Clone(log), entries: map[string][]entry{}, runs: map[string][]jobRun{}}}
}

// sendJob runs the job's command once. entryCount limits the lines, but not the files.
func (target *importTarget) sendJob(ctx context.Context, j *job, entryCount int, hasChangedInput bool) error {
	r, args := target.run, []string{"import", target.group.Name(), "--settle-time=1ms", "--job-id=" + j.jobID}
	if j.lines == nil {
		entryCount = len(j.entries)
		for _, subdirectory := range jobSubdirectories {
			args = append(args, filepath.Join(j.directory, subdirectory))
		}
	} else {
		path, text := filepath.Join(j.directory, fmt.Sprint(r.advanceClock().Nanoseconds())), strings.Join(j.lines[:entryCount], "")
		if hasChangedInput {
			text = strings.Replace(text, "\n", "changed\n", 1)
		}
		r.writeFile(path, []byte(text))
		defer os.Remove(path)
		args = []string{"append", target.group.Name(), path, "--lines", "--key=" + j.name}
	}
	run := jobRun{r.runCommand(ctx, args...), entryCount, map[int]outputLine{}, hasChangedInput}
	for index, line := range decodeLines[outputLine](run.stdout) {
		if j.lines == nil {
			index = slices.Index(j.paths, line.Path)
		}
		if assert.NotEqual(r.t, -1, index, "job %s printed %+v", j.name, line) && line.State != "failed" {
			run.output[index] = line
		}
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.entries[j.name], target.runs[j.name] = j.entries, append(target.runs[j.name], run)
	return run.getError()
}

// finishJob reruns a job until it succeeds. Some runs are killed, have fewer lines, or run beside another.
func (c *testClient) finishJob(ctx context.Context, target *importTarget, j *job) {
	for isFinished := false; !isFinished && ctx.Err() == nil; {
		var concurrent sync.WaitGroup
		if entryCount := 1 + c.random.IntN(len(j.entries)); c.random.IntN(2) == 0 {
			killContext, cancel := c.chooseKillTime(ctx)
			concurrent.Go(func() {
				defer cancel()
				_ = target.sendJob(killContext, j, entryCount, false)
			})
		}
		if c.random.IntN(2) == 0 {
			concurrent.Wait()
		}
		killContext, cancel := c.chooseKillTime(ctx)
		isFinished = target.sendJob(killContext, j, len(j.entries), false) == nil
		cancel()
		concurrent.Wait()
	}
}

// sendChangedJob takes a finished job. Without a job ID, a changed file would be a new import.
func (target *importTarget) sendChangedJob(ctx context.Context, j *job) {
	if j.jobID != "" {
		data, err := os.ReadFile(j.paths[0])
		assert.NoError(target.run.t, err)
		target.run.writeFile(j.paths[0], append(slices.Clone(data), '!'))
		defer target.run.writeFile(j.paths[0], data)
	} else if j.lines == nil {
		return
	}
	_ = target.sendJob(ctx, j, len(j.entries), true)
}

// rerunJobs requires that every job succeeds on a healthy cluster, and checks the resulting log.
func (target *importTarget) rerunJobs(jobs []*job) {
	r := target.run
	var reruns errgroup.Group
	reruns.SetLimit(4)
	for _, j := range jobs {
		reruns.Go(func() error { return target.sendJob(r.ctx, j, len(j.entries), false) })
	}
	assert.NoError(r.t, reruns.Wait(), "rerun on group %s", target.group.Name())
	require.NoError(r.t, target.extendLog(r.ctx))
	r.reportViolations("group "+target.group.Name(), checkImports(&target.importHistory))
}

func (target *importTarget) getLogLength() int {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return len(target.log)
}

// extendLog reads the records that the history lacks. Its calls must not be concurrent.
func (target *importTarget) extendLog(ctx context.Context) error {
	entries, err := readEntries(ctx, target.group, target.getLogLength())
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.log = append(target.log, entries...)
	return err
}

// readEntries also returns the entries that it read before an error.
func readEntries(ctx context.Context, group *client.Group, fromOffset int) (entries []storedEntry, err error) {
	for {
		page, err := group.Read(ctx, uint64(fromOffset+len(entries)), client.ReadOptions{})
		if len(page.GetRecords()) == 0 {
			return entries, err
		}
		for _, record := range page.Records {
			var data bytes.Buffer
			if err := group.WriteData(ctx, record, &data); err != nil {
				return entries, err
			}
			entries = append(entries, storedEntry{newEntry(data.Bytes(), string(record.Metadata), record.JobId), record.TimeUnixMs, record.BatchEnd})
		}
	}
}
