package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

var importSeedCount = flag.Int("import-seeds", 24, "the number of histories of TestImportModel")

// TestImportModel compares random histories of files and imports with docs/import.md#identity.
func TestImportModel(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	for seed := range *importSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &importModel{random: rand.New(rand.NewPCG(uint64(seed), 0)), hasJob: seed%4 > 0, sha256Percent: seed % 3 * 50, recordCounts: map[string]int{}}
			m.reusesPaths = seed%8 >= 4
			m.importFixture = newImportFixture(t, sh, []int{1, 1, 1, api.SideloadThresholdBytes / 2, api.SideloadThresholdBytes}[seed%5])
			for range 3 {
				m.createFile(m.drawName(), m.drawData())
			}
			for range 10 {
				m.importFiles(m.drawList())
				for range m.random.IntN(4) {
					m.changeFile(m.files[m.random.IntN(len(m.files))])
				}
				if m.hasJob && m.random.IntN(3) == 0 {
					m.checkStatus(m.drawList())
				}
			}
			m.checkForcedRerun(m.drawList())
		})
	}
}

// modelVersion is the state of a file at one time.
type modelVersion struct {
	path, data, inode string
}

type modelFile struct {
	modelVersion
	// confirmed is the version that an import last reported as saved or duplicate, at offset. It is zero for a new file.
	confirmed modelVersion
	offset    int
	// isDisplaced is set once another file with equal bytes has taken the record, at one of its paths.
	isDisplaced bool
	id          string
	// isIDListed is set if the current list has id, and isIDStored if an import has confirmed it.
	isIDListed, isIDStored bool
	isSHA256Listed         bool
}

func (f *modelFile) isNew() bool     { return f.confirmed.path == "" }
func (f *modelFile) isSaved() bool   { return f.data == f.confirmed.data }
func (f *modelFile) getName() string { return filepath.Base(f.path) }

// modelRecord is a record of the group.
type modelRecord struct {
	modelVersion
	// lastPath is the path for which an import last reported the record.
	lastPath string
}

// importModel never changes both the path and the inode of a file between two imports of it: the manual calls that another file.
type importModel struct {
	importFixture
	random        *rand.Rand
	hasJob        bool
	sha256Percent int
	files         []*modelFile
	records       []*modelRecord
	// reusesPaths lets files take the freePaths that others have left. Once one has, the importer may refuse more files.
	reusesPaths, hasReusedPath bool
	freePaths                  []string
	// recordCounts counts the records by the base name of their source.
	recordCounts map[string]int
	nextNumber   int
}

func (m *importModel) makeUnique(prefix string) string {
	m.nextNumber++
	return fmt.Sprint(prefix, m.nextNumber)
}

func (m *importModel) drawName() string {
	return []string{"p", "p", "p", "q", m.makeUnique("n")}[m.random.IntN(5)]
}

func (m *importModel) drawData() string { return []string{"A", m.makeUnique("B")}[m.random.IntN(2)] }

// drawPath returns a new path that ends with name, or one of freePaths.
func (m *importModel) drawPath(name string) string {
	if m.reusesPaths && len(m.freePaths) > 0 && m.random.IntN(3) > 0 {
		index := m.random.IntN(len(m.freePaths))
		path := m.freePaths[index]
		m.freePaths, m.hasReusedPath = slices.Delete(m.freePaths, index, index+1), true
		return path
	}
	directory := m.makeUnique("d")
	require.NoError(m.t, os.Mkdir(filepath.Join(m.root, directory), 0o700))
	return directory + "/" + name
}

// isIdentified reports whether the group knows the file by its source or ID.
func (m *importModel) isIdentified(file *modelFile) bool {
	return !file.isNew() && file.path == m.records[file.offset].path || file.isIDListed && file.isIDStored
}

func (m *importModel) createFile(name, data string) {
	file := &modelFile{modelVersion: modelVersion{path: m.drawPath(name), data: data, inode: m.makeUnique("i")}, id: m.makeUnique("id")}
	m.files = append(m.files, file)
	m.writeFiles(file.path + "=" + data)
	m.t.Logf("create %v", file.modelVersion)
}

func (m *importModel) changeFile(file *modelFile) {
	before := file.modelVersion
	switch m.random.IntN(8) {
	case 0:
		m.createFile(m.drawName(), m.drawData())
	case 1:
		m.createFile(file.getName(), file.data)
	case 2:
		file.data = m.makeUnique("C")
		m.writeFiles(file.path + "=" + file.data)
	case 3:
		m.moveFile(file, m.drawName())
	case 4, 5:
		m.moveFile(file, file.getName())
	default:
		if file.isNew() || file.path == file.confirmed.path {
			m.replaceFile(file.path, file.data)
			file.inode = m.makeUnique("i")
		}
	}
	if before != file.modelVersion {
		m.t.Logf("change %v to %v", before, file.modelVersion)
	}
}

func (m *importModel) moveFile(file *modelFile, name string) {
	if file.isNew() || file.inode == file.confirmed.inode {
		path := m.drawPath(name)
		m.rename(file.path, path)
		file.path, m.freePaths = path, append(m.freePaths, file.path)
	}
}

// drawList returns all files or some, with IDs for none, some or all of them.
func (m *importModel) drawList() (files []*modelFile) {
	isSubset, requiredIndex, idPercent := m.random.IntN(2) == 0, m.random.IntN(len(m.files)), []int{0, 0, 50, 100}[m.random.IntN(4)]
	for index, file := range m.files {
		if !isSubset || index == requiredIndex || m.random.IntN(3) == 0 {
			file.isIDListed, file.isSHA256Listed = m.random.IntN(100) < idPercent && file.id != "", m.random.IntN(100) < m.sha256Percent
			files = append(files, file)
		}
	}
	return files
}

func (m *importModel) buildListArgs(command string, files []*modelFile) []string {
	var rows []string
	for _, file := range files {
		row := file.path
		if file.isSHA256Listed {
			row += "=" + file.data
		}
		if file.isIDListed {
			row += " " + file.id
		}
		rows = append(rows, row)
	}
	m.t.Logf("%s %q", command, rows)
	args := m.writeManifest("manifest.csv", rows...)
	if !m.hasJob {
		args = args[1:]
	}
	return append([]string{command, "--json"}, args...)
}

// importFiles runs one import, or several identical ones at once.
func (m *importModel) importFiles(files []*modelFile) {
	args, corrects := m.buildListArgs("import", files), m.hasJob && m.random.IntN(3) > 0
	for _, file := range files {
		if corrects && !file.isNew() && !file.isSaved() {
			args = append(args, "--correct", filepath.Join(m.root, file.path))
			m.t.Logf("  --correct %s", file.path)
		}
	}
	runs := make([]map[string]fileOutput, []int{1, 3}[m.random.IntN(2)])
	var remainingResults map[string]fileOutput
	if len(runs) == 1 {
		runs[0], remainingResults = m.importWithCommand(args, files)
	} else {
		var running sync.WaitGroup
		for index := range runs {
			importer := m.newDelayedClient()
			running.Go(func() { runs[index] = m.importWithClient(importer, files, corrects) })
		}
		running.Wait()
	}
	if remainingResults == nil && m.random.IntN(3) == 0 {
		m.t.Log("rerun")
		runs = append(runs, m.importWithClient(m.newDelayedClient(), files, corrects))
	}
	hasCompleteRun := slices.ContainsFunc(runs, func(results map[string]fileOutput) bool {
		return !slices.ContainsFunc(files, func(file *modelFile) bool { return results[file.path].Offset == nil })
	})
	offsets := map[*modelFile]int{}
	for _, results := range runs {
		for _, file := range files {
			result := results[file.path]
			if result.Offset == nil {
				require.False(m.t, hasCompleteRun, "refusal of %s beside a complete run: %s", file.path, result.Error)
				require.True(m.t, result.Blocked || result.Code == "key_conflict" && m.mayRefuse(file, files, corrects), "false refusal of %s: %s", file.path, result.Error)
				continue
			}
			if offset, isReported := offsets[file]; isReported {
				require.Equal(m.t, offset, *result.Offset, "concurrent runs disagree on %s", file.path)
			}
			offsets[file] = *result.Offset
		}
	}
	for _, file := range files {
		if offset := remainingResults[file.path].Offset; offset != nil {
			offsets[file] = *offset
		}
	}
	reported := slices.SortedFunc(maps.Keys(offsets), func(a, b *modelFile) int { return offsets[a] - offsets[b] })
	for index, file := range reported {
		require.False(m.t, index > 0 && offsets[reported[index-1]] == offsets[file], "one record for two listed files: %s", file.path)
		m.confirmFile(file, offsets[file], corrects)
	}
	require.EqualValues(m.t, len(m.records), m.getGroupStatus(m.group).NextOffset, "unreported record")
}

// importWithCommand also imports the remaining manifest of a failed run.
func (m *importModel) importWithCommand(args []string, files []*modelFile) (results, remainingResults map[string]fileOutput) {
	remaining := filepath.Join(m.root, "remaining.csv")
	output, _, err := m.tryRun(append(args, "--remaining", remaining)...)
	results = m.parseResults(output)
	require.Len(m.t, results, len(files))
	require.Equal(m.t, strings.Contains(output, `"offset":null`), err != nil, "exit status: %v", err)
	if err != nil && m.random.IntN(2) == 0 {
		m.t.Log("import the remaining files")
		output, _, _ = m.tryRun("import", "--json", "--manifest", remaining)
		remainingResults = m.parseResults(output)
	}
	return results, remainingResults
}

// newDelayedClient returns a client that lets other imports advance between its checks.
func (m *importModel) newDelayedClient() *client.Client {
	var callCount atomic.Uint64
	seed := m.random.Uint64()
	delayCheck := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == api.Log_CheckImport_FullMethodName {
			time.Sleep(250 * time.Microsecond << rand.New(rand.NewPCG(seed, callCount.Add(1))).IntN(6))
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	return devtest.NewClient(m.t, client.Config{Addresses: m.addresses, DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(delayCheck)}})
}

// importWithClient returns like parseResults.
func (m *importModel) importWithClient(importer *client.Client, files []*modelFile, corrects bool) map[string]fileOutput {
	listed, options := make([]client.ImportFile, len(files)), client.ImportOptions{}
	if m.hasJob {
		options.JobID = "j"
	}
	for index, file := range files {
		listed[index] = client.ImportFile{GroupName: m.group, Path: filepath.Join(m.root, file.path), IsCorrection: corrects && !file.isNew() && !file.isSaved()}
		if file.isIDListed {
			listed[index].ID = file.id
		}
		if file.isSHA256Listed {
			listed[index].SHA256 = new(sha256.Sum256([]byte(strings.Repeat(file.data, m.sizeBytes))))[:]
		}
	}
	results, _ := importer.Import(m.t.Context(), listed, options) // Each result has its own error.
	outputs := map[string]fileOutput{}
	for index, result := range results {
		output := fileOutput{Offset: new(int(result.Offset))}
		if result.Err != nil {
			output = fileOutput{Error: result.Err.Error(), Blocked: result.IsBlocked}
		}
		if api.GetCode(result.Err) == api.Code_CODE_KEY_CONFLICT {
			output.Code = "key_conflict"
		}
		if outputs[files[index].path] = output; !result.IsBlocked {
			m.t.Logf("  %s duplicate=%t %d %s", files[index].path, result.Duplicate, result.Offset, output.Error)
		}
	}
	return outputs
}

// parseResults returns the result of each file by its path.
func (m *importModel) parseResults(output string) map[string]fileOutput {
	results := map[string]fileOutput{}
	for line := range strings.Lines(strings.ReplaceAll(output, m.root+"/", "")) {
		var result fileOutput
		require.NoError(m.t, json.Unmarshal([]byte(line), &result), line)
		if result.Path == "" {
			continue // The summary of import-status.
		}
		if results[result.Path] = result; result.Offset != nil {
			m.t.Logf("  %s %s %d", result.Path, result.State, *result.Offset)
		} else if !result.Blocked {
			m.t.Logf("  %s %s %s", result.Path, result.State, result.Error)
		}
	}
	return results
}

// mayRefuse reports whether the manual lets an import of files call file ambiguous or changed.
func (m *importModel) mayRefuse(file *modelFile, files []*modelFile, corrects bool) bool {
	recordCount := m.recordCounts[file.getName()]
	sharesName := slices.ContainsFunc(files, func(other *modelFile) bool {
		return other != file && other.getName() == file.getName() && !other.isNew()
	})
	switch {
	case m.hasReusedPath:
		// In a job, a stored ID decides, unless an equal file without an ID claims its record, or a later record has its path.
		return !m.hasJob || file.isDisplaced || !file.isIDListed || !file.isIDStored || !file.isSaved() ||
			slices.ContainsFunc(files, func(other *modelFile) bool { return !other.isIDListed && other.data == file.data }) ||
			slices.ContainsFunc(m.records[file.offset+1:], func(record *modelRecord) bool { return record.path == file.path })
	case m.isIdentified(file):
		return m.hasJob && !file.isSaved() && !corrects
	case !file.isSaved(), file.getName() != filepath.Base(m.records[file.offset].path) && recordCount > 0:
		return recordCount > 0 || sharesName
	}
	// Without a job ID, the list must look like a rerun.
	return !m.hasJob && (recordCount > 1 || sharesName || slices.ContainsFunc(files, func(other *modelFile) bool { return !other.isSaved() }))
}

func (m *importModel) confirmFile(file *modelFile, offset int, corrects bool) {
	switch {
	case file.isSaved() && offset == file.offset:
	case offset < len(m.records):
		// Equal bytes at a path of the record cannot be told from an atomic replacement of its file.
		record := m.records[offset]
		require.Equal(m.t, record.data, file.data, "not saved: %s", file.path)
		require.True(m.t, file.isDisplaced || file.path == record.path || file.path == record.lastPath, "taken for another file: %s", file.path)
		for _, other := range m.files {
			other.isDisplaced = other.isDisplaced || other == file || !other.isNew() && other.offset == offset
		}
	default:
		require.True(m.t, !file.isSaved() || file.isDisplaced, "saved twice: %s", file.path)
		require.Len(m.t, m.records, offset, "saved out of order: %s", file.path)
		require.False(m.t, m.hasJob && m.isIdentified(file) && !file.isDisplaced && !corrects, "changed without --correct: %s", file.path)
		m.records = append(m.records, &modelRecord{modelVersion: file.modelVersion})
		m.recordCounts[file.getName()]++
		// The group may count these bytes as another file than the one with the ID.
		if file.isIDStored && !file.isIDListed && (file.path != m.records[file.offset].path || !m.hasJob) {
			file.id = ""
		}
	}
	m.records[offset].lastPath = file.path
	file.confirmed, file.offset, file.isIDStored = file.modelVersion, offset, file.isIDStored || file.isIDListed
}

func (m *importModel) checkStatus(files []*modelFile) {
	results := m.parseResults(m.run(append(m.buildListArgs("import-status", files), "--list")...))
	require.Len(m.t, results, len(files))
	for _, file := range files {
		result := results[file.path]
		if m.hasReusedPath {
			require.True(m.t, result.State != "saved" || m.records[*result.Offset].data == file.data, "false status of %s", file.path)
			continue
		}
		require.Equal(m.t, file.isSaved(), result.State == "saved", "wrong status %s of %s", result.State, file.path)
		if file.isSaved() {
			require.Equal(m.t, file.offset, *result.Offset, "wrong status offset of %s", file.path)
		}
	}
}

// checkForcedRerun overrides all refusals, which ends the model's knowledge of the records. An identical rerun must still save nothing.
func (m *importModel) checkForcedRerun(files []*modelFile) {
	args := append(m.buildListArgs("import", files), "--skip-ambiguous")
	for _, file := range files {
		if m.hasJob && !file.isSaved() {
			args = append(args, "--correct", filepath.Join(m.root, file.path))
		}
	}
	output, _, err := m.tryRun(args...)
	if m.parseResults(output); err != nil {
		return
	}
	recordCount := m.getGroupStatus(m.group).NextOffset
	m.t.Log("rerun")
	output, _, _ = m.tryRun(args...)
	m.parseResults(output)
	require.Equal(m.t, recordCount, m.getGroupStatus(m.group).NextOffset, "an identical rerun saved a file")
}
