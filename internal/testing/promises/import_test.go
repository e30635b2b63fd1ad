package promises

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// importRun sends jobs to one group with the CLI, while it truncates, backs up and restores that group.
type importRun struct {
	*run
	target                        *importTarget
	jobDirectory, backupDirectory string

	jobMutex sync.Mutex
	jobs     []*job
	// generations holds the successful backups, and restores the groups made from them.
	generations []generation
	restores    []restoredGroup
}

type generation struct {
	offsetRange
	Generation    int
	minNextOffset int
}

type restoredGroup struct {
	name   string
	source generation
}

func TestImportsSurviveKillsRestoresAndRecovery(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := &importRun{run: startRun(t, seed, 3), jobDirectory: t.TempDir(), backupDirectory: filepath.Join(t.TempDir(), "backup")}
		defer r.checkHistory()
		r.requireCommand("group", "create", "imports", "posts")
		r.target = r.newImportTarget("imports", nil)
		load := r.newLoad()
		defer load.stop()
		for _, step := range []func(*testClient, context.Context){r.runNewJob, r.runNewJob, r.archiveAndTruncate, r.backUpAndRestore} {
			c := r.newTestClient()
			load.clients.Go(func() {
				for load.ctx.Err() == nil {
					step(c, load.ctx)
					c.runLoad(500 * time.Millisecond)
				}
			})
		}
		operator := r.newTestClient()
		operator.injectFaults(crashFaults, *faultDuration)
		load.stop()
		r.target.rerunJobs(r.jobs)
		r.checkBackups()
		r.recoverFromTwoLostNodes(operator)
		r.requireSuccesses("sidelog import", "sidelog append", "sidelog backup", "sidelog restore", "sidelog recover", "truncate")
	})
}

func (r *importRun) runNewJob(c *testClient, ctx context.Context) {
	j := c.createJob(r.jobDirectory)
	r.jobMutex.Lock()
	r.jobs = append(r.jobs, j)
	r.jobMutex.Unlock()
	if c.finishJob(ctx, r.target, j); c.random.IntN(2) == 0 {
		r.target.sendChangedJob(ctx, j)
	}
}

func (r *importRun) archiveAndTruncate(_ *testClient, ctx context.Context) {
	const retainedCount = 300
	if r.target.extendLog(ctx) == nil {
		_, err := r.target.group.Truncate(ctx, uint64(max(r.target.getLogLength()-retainedCount, 0)), false)
		r.countResult("truncate", err)
	}
}

// backUpAndRestore kills half of its commands. It restores a random generation after every fourth backup.
func (r *importRun) backUpAndRestore(c *testClient, ctx context.Context) {
	killContext, cancel := c.chooseKillTime(ctx)
	defer cancel()
	if r.backUpGroup(killContext) != nil || len(r.generations)%4 != 1 {
		return
	}
	args := r.addRestore(r.generations[c.random.IntN(len(r.generations))])
	for isFinished := false; !isFinished && ctx.Err() == nil; {
		killContext, cancel := c.chooseKillTime(ctx)
		isFinished = r.runCommand(killContext, args...).exitCode == 0
		cancel()
	}
}

func (r *importRun) backUpGroup(ctx context.Context) error {
	minNextOffset := r.target.getLogLength()
	result := r.runCommand(ctx, "backup", r.backupDirectory, "imports")
	if printed := decodeLines[generation](result.stdout); result.exitCode == 0 && assert.Len(r.t, printed, 1) {
		printed[0].minNextOffset = minNextOffset
		r.generations = append(r.generations, printed[0])
	}
	return result.getError()
}

// addRestore returns the command that restores source under a new name.
func (r *importRun) addRestore(source generation) []string {
	r.restores = append(r.restores, restoredGroup{fmt.Sprint("restored", len(r.restores)), source})
	return r.buildRestoreCommand(r.restores[len(r.restores)-1])
}

func (r *importRun) buildRestoreCommand(restored restoredGroup) []string {
	return []string{"restore", r.backupDirectory, "imports", "--as", restored.name, fmt.Sprint("--generation=", restored.source.Generation)}
}

// checkBackups requires that later, failed and killed backups have harmed no generation, and that pruning keeps the latest.
func (r *importRun) checkBackups() {
	require.NoError(r.t, r.backUpGroup(r.ctx))
	verified := decodeLines[struct {
		IntactGenerations []int `json:"intact_generations"`
	}](r.requireCommand("generation", "verify", r.backupDirectory).stdout)
	for _, saved := range r.generations {
		require.Contains(r.t, verified[0].IntactGenerations, saved.Generation)
	}
	r.addRestore(r.generations[0])
	r.addRestore(r.generations[len(r.generations)/2])
	for _, restored := range r.restores {
		r.checkRestore(restored)
	}
	r.requireCommand("generation", "prune", r.backupDirectory, "--keep-last=1")
	middle := r.restores[len(r.restores)-1]
	r.addRestore(r.generations[len(r.generations)-1])
	r.checkRestore(r.restores[len(r.restores)-1])
	r.openCopy(middle.name, middle.source).rerunJobs(r.jobs)
}

// checkRestore continues or repeats a restore.
func (r *importRun) checkRestore(restored restoredGroup) {
	r.requireCommand(r.buildRestoreCommand(restored)...)
	r.openCopy(restored.name, restored.source)
}

// openCopy compares a restored or recovered group with the original.
func (r *importRun) openCopy(name string, source generation) *importTarget {
	target := r.newImportTarget(name, nil)
	status, err := target.group.GetStatus(r.ctx, client.ReadOptions{})
	require.NoError(r.t, err)
	firstOffset := int(status.FirstOffset)
	target.log = slices.Clone(r.target.log[:firstOffset])
	require.NoError(r.t, target.extendLog(r.ctx))
	r.reportViolations("group "+name, checkCopy(&logCopy{r.target.log, source.minNextOffset, source.offsetRange, firstOffset, target.log[firstOffset:]}))
	for _, j := range r.jobs {
		target.entries[j.name] = j.entries
	}
	target.inheritedCount = len(target.log)
	return target
}

// recoverFromTwoLostNodes follows docs/runbooks/lost-meta-group.md with a survivor that missed the last jobs. The lost nodes then return.
func (r *importRun) recoverFromTwoLostNodes(c *testClient) {
	r.waitUntil("every replica is healthy", r.verifyCluster)
	survivor := r.cluster.Nodes[c.random.IntN(3)]
	lost := slices.Delete(slices.Clone(r.cluster.Nodes), survivor.Index, survivor.Index+1)
	kept := generation{minNextOffset: len(r.target.log)}
	_, err := r.target.group.Read(r.ctx, uint64(kept.minNextOffset), client.ReadOptions{Follower: true, Address: survivor.Address, MinOffset: uint64(kept.minNextOffset)})
	require.NoError(r.t, err)
	var writer sync.WaitGroup
	writerClient := r.newTestClient()
	writer.Go(func() {
		for range 4 {
			r.runNewJob(writerClient, r.ctx)
		}
	})
	c.runLoad(200 * time.Millisecond)
	devtest.KillNodes(r.t, survivor)
	writer.Wait()
	require.NoError(r.t, r.target.extendLog(r.ctx))
	devtest.KillNodes(r.t, lost...)
	devtest.StartNodes(r.t, survivor)
	r.addresses = []string{survivor.Address}
	for range lost {
		node, err := r.cluster.StartNode()
		require.NoError(r.t, err)
		require.NoError(r.t, node.WaitUntilReady(r.ctx))
		r.addresses = append(r.addresses, node.Address)
	}

	r.requireCommand("recover", "meta", "--accept-data-loss", "--addr", c.chooseAddress())
	output := r.requireCommand("recover", "group", "--all", "--accept-data-loss", "--addr", c.chooseAddress()).stdout
	for line := range strings.Lines(output) {
		if strings.Contains(line, `"group":"imports"`) {
			kept.offsetRange = decodeLines[offsetRange](line)[0]
		}
	}
	r.requireCommand("verify")
	r.openCopy("imports", kept).rerunJobs(r.jobs)

	posts, err := r.client.OpenGroup(r.ctx, "posts")
	require.NoError(r.t, err)
	r.addresses = []string{lost[0].Address, lost[1].Address}
	load := r.newLoad()
	defer load.stop()
	load.startClients(4, []*client.Group{posts}, (*testClient).postRecord)
	devtest.StartNodes(r.t, lost...)
	c.runLoad(4 * time.Second)
	load.stop()
	r.sealGroups(c, []*client.Group{posts})
	c.archiveLog(r.ctx, posts)
}
