package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// keyedWriter appends keyed records, and truncates behind them so that every restarted node needs a snapshot.
type keyedWriter struct {
	// appendRecord returns the offset of the record with that key, and whether it was a duplicate.
	appendRecord func(key, data string) (offset uint64, isDuplicate bool, err error)
	group        *client.Group
	sizeBytes    int
	recordCount  atomic.Uint64
}

// newKeyedWriter appends with the command of sh if it has a Binary, and otherwise with this release's client.
func newKeyedWriter(sh clitest.Shell, group *client.Group, sizeBytes int) *keyedWriter {
	return &keyedWriter{group: group, sizeBytes: sizeBytes, appendRecord: func(key, data string) (uint64, bool, error) {
		if sh.Binary == "" {
			ctx, cancel := context.WithTimeout(sh.T.Context(), clitest.WaitTimeout)
			defer cancel()
			result, err := group.Append(ctx, []byte(data), client.WithKey(key))
			return result.Offset, result.Duplicate, err
		}
		stdout, stderr, err := sh.WithInput(data).TryRun("append", group.Name(), "--key", key, "--json")
		if err != nil {
			return 0, false, fmt.Errorf("%w: %s", err, stderr)
		}
		var result api.AppendResponse
		err = json.Unmarshal([]byte(stdout), &result)
		return result.Offset, result.Duplicate, err
	}}
}

func (w *keyedWriter) appendAt(expectedOffset uint64) (isDuplicate bool, _ error) {
	offset, isDuplicate, err := w.appendRecord(fmt.Sprint("key", expectedOffset), clitest.GenerateData(byte(expectedOffset), w.sizeBytes))
	if err == nil && offset != expectedOffset {
		err = fmt.Errorf("the record has offset %d", offset)
	}
	return isDuplicate, err
}

func (w *keyedWriter) writeRecords(ctx context.Context, isStopping *atomic.Bool) error {
	for offset := uint64(0); !isStopping.Load(); offset = w.recordCount.Add(1) {
		ctx, cancel := context.WithTimeout(ctx, clitest.WaitTimeout)
		_, err := w.appendAt(offset)
		if err == nil {
			_, err = w.group.Truncate(ctx, offset, false)
		}
		if cancel(); err != nil {
			isStopping.Store(true)
			return fmt.Errorf("%s, offset %d: %w", w.group.Name(), offset, err)
		}
	}
	return nil
}

func TestPreviousReleaseUpgradesOneNodeAtATimeUnderLoad(t *testing.T) {
	devtest.RunInParallel(t)
	sh, released, cluster := startRelease(t, devtest.FourthRelease)
	oldBinary, newBinary := released.Binary, devtest.GetBinary(t)

	// Each stage imports its own directory.
	var importDirectories, importedData []string
	importFiles := func(sh clitest.Shell) {
		directory, stage := t.TempDir(), len(importDirectories)
		for index, sizeBytes := range []int{sideloadedBytes, 100} {
			importedData = append(importedData, clitest.GenerateData(byte(2*stage+index), sizeBytes))
			clitest.WriteFile(t, directory, fmt.Sprintf("%d-%d.sst", stage, index), importedData[len(importedData)-1])
		}
		importDirectories = append(importDirectories, directory)
		sh.Run("import", "files", directory)
	}
	released.Run("group", "create", "files")
	importFiles(released)
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	released.Run("backup", backupDirectory)

	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	var load errgroup.Group
	var isStopping atomic.Bool
	defer load.Wait() //nolint:errcheck // It is checked below.
	defer isStopping.Store(true)
	var writers []*keyedWriter
	for _, writerShell := range []clitest.Shell{released, sh} {
		for _, sizeBytes := range []int{sideloadedBytes, 10, 10} {
			group, err := c.CreateGroup(t.Context(), fmt.Sprint("group", len(writers)), 3)
			require.NoError(t, err)
			writer := newKeyedWriter(writerShell, group, sizeBytes)
			writers = append(writers, writer)
			load.Go(func() error { return writer.writeRecords(t.Context(), &isStopping) })
		}
	}
	waitForWrites := func() {
		for _, writer := range writers {
			count := writer.recordCount.Load()
			clitest.WaitUntil(t, "the group takes writes", func() bool { return writer.recordCount.Load() > count+2 || isStopping.Load() })
		}
	}
	replaceBinary := func(index int, binary string) {
		node := cluster.Nodes[index]
		released.Run("node", "safe-to-stop", node.Address, "--wait")
		require.NoError(t, node.Stop())
		waitForWrites()
		if strings.Contains(clitest.ReadFile(t, filepath.Join(node.Directory, identity.RecordFileName)), `"format_version": 4`) {
			requireFormat4Contents(t, node.Directory)
		}
		node.Command[0] = binary
		require.NoError(t, node.Restart(t.Context()))
		importFiles(released)
	}

	replaceBinary(0, newBinary)
	replaceBinary(1, newBinary)
	replaceBinary(0, oldBinary)
	replaceBinary(2, newBinary)
	waitForClusterVersion(sh, pb.ClusterVersion4)
	mixedData := strings.Join(importedData, "")
	sh.Run("backup", backupDirectory, "files")
	replaceBinary(0, newBinary)
	waitForClusterVersion(sh, pb.MaxClusterVersion)
	importFiles(sh)
	replaceBinary(1, newBinary)
	isStopping.Store(true)
	require.NoError(t, load.Wait())

	for _, writer := range writers {
		count := writer.recordCount.Load()
		for offset := uint64(0); offset < count; offset += 1 + count/50 {
			isDuplicate, err := writer.appendAt(offset)
			require.NoError(t, err)
			require.True(t, isDuplicate)
		}
		require.Equal(t, count, sh.GetGroupStatus(writer.group.Name()).NextOffset)
	}
	for _, directory := range importDirectories {
		sh.Run("import", "files", directory)
		released.Run("import", "files", directory)
	}
	requireRecords := func(expected, group string) {
		require.True(t, expected == released.Run("read", group, "--raw"), "the records of %s differ", group)
	}
	requireRecords(strings.Join(importedData, ""), "files")
	sh.Run("group", "delete", "files")
	sh.Run("restore", backupDirectory, "--generation", "1")
	requireRecords(importedData[0]+importedData[1], "files")
	sh.Run("restore", backupDirectory, "files", "--as", "mixed")
	requireRecords(mixedData, "mixed")
	requireHealthy(sh, pb.MaxClusterVersion, 3)

	// The previous release can neither open an upgraded directory nor join with an empty one.
	require.NoError(t, cluster.Nodes[0].Stop())
	requireRefusedStart(t, cluster.Nodes[0], oldBinary, "has format version 5")
	require.NoError(t, cluster.Nodes[0].Restart(t.Context()))
	newcomer, err := cluster.StartNode()
	require.NoError(t, err)
	clitest.WaitUntil(t, "the newcomer is refused", func() bool { return strings.Contains(newcomer.ReadLogTail(), "the cluster requires version 5") })
	requireHealthy(released, pb.MaxClusterVersion, 3)
}

func TestMixedNodesFoundAndJoinAClusterAtVersion4(t *testing.T) {
	devtest.RunInParallel(t)
	oldBinary, newBinary := devtest.BuildRelease(t, devtest.FourthRelease), devtest.GetBinary(t)
	for name, binaries := range map[string][]string{
		"this release initializes":     {newBinary, newBinary, oldBinary, oldBinary},
		"previous release initializes": {oldBinary, newBinary, newBinary, newBinary},
	} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			addresses := devtest.ReserveAddresses(t, len(binaries))
			startNode := func(index int) {
				sh := clitest.Shell{T: t, Binary: binaries[index]}
				sh.Start("serve", "--dir", t.TempDir(), "--listen", addresses[index], "--join", strings.Join(addresses[:3], ","))
			}
			for index := range 3 {
				startNode(index)
			}
			founder := clitest.Shell{T: t, Binary: binaries[0], Addresses: addresses[:1]}
			clitest.WaitUntil(t, "the cluster is initialized", func() bool {
				_, _, err := founder.TryRun("init")
				return err == nil
			})
			startNode(3)
			for _, binary := range []string{oldBinary, newBinary} {
				sh := clitest.Shell{T: t, Binary: binary, Addresses: addresses}
				waitForClusterVersion(sh, pb.ClusterVersion4)
				requireHealthy(sh, pb.ClusterVersion4, len(addresses))
			}
		})
	}
}

// These describe what release a8ff57eb stores, and the import index, which it ignores and which is rebuilt after its run.
var (
	format4PathPattern = regexp.MustCompile(`^(\.|LOCK|(store|addresses)\.json(\.tmp)?|stamp-[-0-9a-f]+|ballast(\.(start|rewrite|compaction))?|ballast\.inodes(/\d+)?|side(/[^/]+)?|` +
		`db(/(LOCK|log-tail|peer-positions|(MANIFEST|OPTIONS)-\d+|length\.MANIFEST-[.0-9a-f]+|marker\.[-a-z]+\.\d+\.[-A-Z0-9]+|\d+\.(log|sst|checksum)|temporary\.\d+\.dbtmp|segment-\d+\.(log|data)))?)$`)
	format4KeyPrefixes      = "bceghikpqrstvwx"
	format4ValueNamePattern = regexp.MustCompile(`^(addresses|default_retention|displaced_names|has_marker|(key|import)-index-boot|revoked_certificates|store_id|new_group_ids|confirmed/\d+|damaged_groups)$`)
)

// requireFormat4Contents takes the directory of a node that has stopped cleanly, so that Pebble holds every key.
func requireFormat4Contents(t *testing.T, directory string) {
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		require.Regexp(t, format4PathPattern, path)
		return err
	}))
	db, err := pebble.Open(filepath.Join(directory, logstore.DirectoryName), &pebble.Options{ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	require.True(t, iterator.First())
	for ; iterator.Valid(); iterator.Next() {
		key := string(iterator.Key())
		require.Contains(t, format4KeyPrefixes, key[:1])
		if name, isValue := strings.CutPrefix(key, "v"); isValue {
			require.Regexp(t, format4ValueNamePattern, name)
		}
	}
}
