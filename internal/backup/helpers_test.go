package backup

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) { devtest.Main(m) }

// fixture is a cluster's client and a backup directory.
type fixture struct {
	*testing.T
	*Directory
	client *client.Client
}

func startClient(t *testing.T, config client.Config) *client.Client {
	if config.Addresses == nil {
		config.Addresses = devtest.StartCluster(t, devcluster.Config{}).Addresses()
	}
	return devtest.NewClient(t, config)
}

func newFixture(t *testing.T, logClient *client.Client) fixture {
	return fixture{t, &Directory{fs: vfs.Default, path: filepath.Join(t.TempDir(), "backup")}, logClient}
}

// runCases runs the cases in parallel on one cluster. Each has its own directory, and must use its own group names.
func runCases(t *testing.T, cases map[string]func(fixture)) {
	t.Parallel()
	logClient := startClient(t, client.Config{})
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newFixture(t, logClient))
		})
	}
}

// cloneDirectory returns a fixture with a copy of the backup directory.
func (f fixture) cloneDirectory() fixture {
	clone := newFixture(f.T, f.client)
	require.NoError(f, os.CopyFS(clone.path, os.DirFS(f.path)))
	return clone
}

func (f fixture) createGroup(name string) *client.Group {
	group, err := f.client.CreateGroup(f.Context(), name, 3)
	require.NoError(f, err)
	return group
}

func (f fixture) openGroup(name string) *client.Group {
	group, err := f.client.OpenGroup(f.Context(), name)
	require.NoError(f, err)
	return group
}

func (f fixture) getStatus(group *client.Group) *api.GroupStatus {
	status, err := group.GetStatus(f.Context(), client.ReadOptions{})
	require.NoError(f, err)
	return status
}

// appendRecords appends records of sizeBytes, whose content depends on their offset.
func (f fixture) appendRecords(group *client.Group, count, sizeBytes int) {
	for offset := f.getStatus(group).NextOffset; count > 0; offset, count = offset+1, count-1 {
		data := make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(offset)}).Read(data)
		_, err := group.Append(f.Context(), data, client.WithKey(fmt.Sprint("key-", offset)))
		require.NoError(f, err)
	}
}

func (f fixture) truncateGroup(group *client.Group, beforeOffset uint64) {
	_, err := group.Truncate(f.Context(), beforeOffset, true)
	require.NoError(f, err)
}

func (f fixture) trySave(names ...string) (Result, error) {
	return f.Save(f.Context(), f.client, SaveOptions{Groups: names, Timeout: testTimeout})
}

func (f fixture) saveGroups(names ...string) Result {
	result, err := f.trySave(names...)
	require.NoError(f, err)
	return result
}

func (f fixture) tryRestore(options RestoreOptions) (Result, error) {
	options.Timeout = testTimeout
	restore, err := f.OpenRestore(options)
	if err != nil {
		return Result{}, err
	}
	defer restore.Close()
	return restore.Run(f.Context(), f.client)
}

func (f fixture) restoreGroups(options RestoreOptions) Result {
	result, err := f.tryRestore(options)
	require.NoError(f, err)
	return result
}

// readRecords returns the group's records with their data, sideloaded ones included.
func (f fixture) readRecords(group *client.Group) (records []*api.Record) {
	status := f.getStatus(group)
	readRecord := newRecordReader(f.Context(), group, status.FirstOffset, func() {})
	for range status.NextOffset - status.FirstOffset {
		record, err := readRecord()
		require.NoError(f, err)
		var data bytes.Buffer
		require.NoError(f, group.WriteData(f.Context(), record, &data))
		record.Data = data.Bytes()
		records = append(records, record)
	}
	return records
}

func (f fixture) requireSameRecords(expected []*api.Record, group *client.Group) {
	actual := f.readRecords(group)
	require.Len(f, actual, len(expected))
	for index, record := range expected {
		require.True(f, record.EqualVT(actual[index]), "the record at offset %d differs", record.Offset)
	}
}

// verifyGenerations requires every generation to be intact, and returns their numbers.
func (f fixture) verifyGenerations() []uint64 {
	intact, err := f.Verify(f.Context(), nil)
	require.NoError(f, err)
	return intact
}

// statFiles returns the regular files by their path below the directory.
func (f fixture) statFiles() map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	require.NoError(f, fs.WalkDir(os.DirFS(f.path), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = entry.Info()
		}
		return err
	}))
	return files
}

// countWrittenBytes runs change, requires it to remove and replace no file, and returns the size of the new ones.
func (f fixture) countWrittenBytes(change func()) (sizeBytes int64) {
	before := f.statFiles()
	change()
	after := f.statFiles()
	for path, info := range before {
		require.True(f, os.SameFile(info, after[path]) && info.ModTime().Equal(after[path].ModTime()), "%s was changed", path)
		delete(after, path)
	}
	for _, info := range after {
		sizeBytes += info.Size()
	}
	return sizeBytes
}

func (f fixture) listDataFiles(suffix string) []string {
	paths, err := filepath.Glob(f.joinPath(dataDirectory, "*", "*"+suffix))
	require.NoError(f, err)
	return paths
}

func (f fixture) flipLastBit(path string) {
	content, err := os.ReadFile(path)
	require.NoError(f, err)
	content[len(content)-1] ^= 1
	require.NoError(f, os.WriteFile(path, content, 0o600))
}

// damageSegment flips a bit of one segment of saved, and of no other file in its pack.
func (f fixture) damageSegment(saved *backuppb.GroupCopy, index int) {
	digest := saved.Segments[index].Digest
	packed := findPackedFile(saved, digest)
	if packed == nil {
		f.flipLastBit(f.getDataFilePath(saved.Status.GroupId, digest, segmentSuffix))
		return
	}
	content, err := os.ReadFile(f.getPackPath(packed.PackId))
	require.NoError(f, err)
	content[packed.OffsetBytes] ^= 1
	require.NoError(f, os.WriteFile(f.getPackPath(packed.PackId), content, 0o600))
}

// editCopies rewrites the file of a generation.
func (f fixture) editCopies(number uint64, edit func(*backuppb.GroupCopy)) {
	generation, err := f.readGeneration(number)
	require.NoError(f, err)
	for _, saved := range generation.Groups {
		edit(saved)
	}
	require.NoError(f, f.writeGeneration(generation))
}
