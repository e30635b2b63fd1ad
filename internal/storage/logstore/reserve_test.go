package logstore

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// I15: each rewrite needs the space that the previous one has freed.
func TestSharedSegmentsAreFreedWhileAnotherProgramTakesAllFreeSpace(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.appendInterleaved(100, 100_000)
		sizeBytes := n.store.segments.GetSizeBytes()
		n.files.SetMainStoreBytes(sizeBytes)
		time.Sleep(2 * time.Second) // The ballast grows.
		n.truncateAll(2)
		n.runCommand("commit")
		_ = n.fs.Remove(dataDirectory + "/ballast")
		slowCreate := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "segment-*", Delay: 30 * time.Millisecond}
		for range 3000 {
			require.NoError(t, n.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{slowCreate}}))
			time.Sleep(20 * time.Millisecond)
		}
		require.LessOrEqual(t, n.store.segments.GetSizeBytes(), sizeBytes*3/5, "60 s after half of the bytes were truncated")
	})
}

const rewriteBallastPath = dataDirectory + "/ballast.rewrite"

// truncateHalfOnFullDisk returns the size of the segments before the truncation.
func (n *testNode) truncateHalfOnFullDisk(commitCount int) (sizeBytes int64) {
	n.appendInterleaved(commitCount, 100_000)
	sizeBytes = n.store.segments.GetSizeBytes()
	n.files.SetMainStoreBytes(sizeBytes)
	time.Sleep(2 * time.Second) // The ballast grows.
	n.truncateAll(2)
	n.runCommand("commit")
	n.fillDisk(0)
	return sizeBytes
}

func (n *testNode) measureRewriteBallast() int64 {
	info, err := n.fs.Stat(rewriteBallastPath)
	require.NoError(n.t, err)
	return info.Size()
}

// Each write of a copy is slower than the other program, so it gets no block that was ever free.
func TestRewritesKeepTheWholeBallastFromAnotherProgram(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		sizeBytes := n.truncateHalfOnFullDisk(22)
		expectedBytes := n.measureRewriteBallast()
		rules := []faultfs.Rule{
			{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "*.data", Delay: 30 * time.Millisecond},
			{Operations: []faultfs.Operation{faultfs.OperationPreallocate}, PathPattern: "ballast.rewrite", Delay: 30 * time.Millisecond},
		}
		for range 1500 {
			require.NoError(t, n.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: rules}))
			time.Sleep(20 * time.Millisecond)
		}
		require.LessOrEqual(t, n.store.segments.GetSizeBytes(), sizeBytes*3/5)
		require.Equal(t, expectedBytes, n.measureRewriteBallast())
		n.requireConsistent()
	})
}

// On a file system that copies on write, an overwrite of the ballast needs free space.
func TestRewriteReleasesTheBallastAfterAFailedOverwrite(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		sizeBytes := n.truncateHalfOnFullDisk(22)
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "*.data", Count: 1, Error: faultfs.ENOSPC}
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{rule}}))
		n.fs.StartTrace()
		time.Sleep(30 * time.Second)
		overwriteCount := 0
		for _, event := range n.fs.TakeTrace() {
			if event.Operation == faultfs.OperationRename && event.Path == rewriteBallastPath {
				overwriteCount++
			}
		}
		require.Equal(t, 1, overwriteCount)
		require.LessOrEqual(t, n.store.segments.GetSizeBytes(), sizeBytes*3/5)
		n.requireConsistent()
	})
}

func TestPowerLossWhileRewritesReuseTheBallast(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.truncateHalfOnFullDisk(6)
		var mutex sync.Mutex
		var images []vfs.FS
		renameCount := 0
		n.fs.SetObserver(func(event faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			if event.Operation == faultfs.OperationRename {
				renameCount++
			}
			if strings.Contains(string(event.Operation), "sync") || event.Operation == faultfs.OperationRename || event.Operation == faultfs.OperationTruncate {
				for range 3 {
					image, err := n.fs.CrashImage(uint64(len(images)))
					require.NoError(t, err)
					images = append(images, image)
				}
			}
		})
		time.Sleep(5 * time.Second)
		n.fs.SetObserver(nil)
		require.GreaterOrEqual(t, renameCount, 4, "no second rewrite has returned the ballast")
		for _, image := range images {
			restarted := newTestNode(t, image, 1)
			restarted.models = maps.Clone(n.models)
			// A segment that shared its inode with the ballast would lose its entries here.
			file, err := image.OpenReadWrite(rewriteBallastPath, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 1<<20), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			restarted.fillDisk(0)
			restarted.openOnFullDisk()
			restarted.requireConsistent()
			restarted.close()
		}
	})
}

// Another WAL spends every ballast, and then the unwritten end of the borrowed one, while the copy runs.
func TestPowerLossWhileAWALCutsABorrowedBallast(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		wal, err := n.files.MainStoreFS().Create(dataDirectory+"/other", disk.SegmentCategory)
		require.NoError(t, err)
		defer wal.Close()
		n.truncateHalfOnFullDisk(6)
		var mutex sync.Mutex
		var images []vfs.FS
		n.fs.SetObserver(func(event faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			if strings.HasSuffix(event.Path, ".data") && event.Operation != faultfs.OperationRead && event.Operation != faultfs.OperationOpen {
				image, err := n.fs.CrashImage(uint64(len(images)))
				require.NoError(t, err)
				images = append(images, image)
			}
		})
		slowCopy := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "*.data", Delay: 30 * time.Millisecond}
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{slowCopy}}))
		for _, err := n.fs.Stat(rewriteBallastPath); err == nil; _, err = n.fs.Stat(rewriteBallastPath) {
			time.Sleep(time.Millisecond)
		}
		n.fs.StartTrace()
		var writes sync.WaitGroup
		writes.Go(func() {
			for _, sizeBytes := range []int{640 << 10, 2 << 20} {
				_, _ = wal.Write(make([]byte, sizeBytes)) // The second write waits for space.
				time.Sleep(45 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		require.True(t, slices.ContainsFunc(n.fs.TakeTrace(), func(event faultfs.Event) bool {
			return event.Operation == faultfs.OperationTruncate && strings.HasSuffix(event.Path, ".data")
		}))
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{}))
		writes.Wait()
		time.Sleep(5 * time.Second)
		n.fs.SetObserver(nil)
		n.requireConsistent()
		for _, image := range images {
			restarted := newTestNode(t, image, 1)
			restarted.models = maps.Clone(n.models)
			restarted.openOnFullDisk()
			restarted.requireConsistent()
			restarted.close()
		}
	})
}

// spentVolumeFS is the file system of a start that has no space for a table.
type spentVolumeFS struct{ vfs.FS }

func (fs spentVolumeFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		return nil, disk.ErrNoSpaceToStart
	}
	return fs.FS.Create(name, category)
}

func TestOpenDoesNotRepeatAFlushWithoutSpace(t *testing.T) {
	config := Config{FS: vfs.NewMem(), Directory: dataDirectory, BootID: 1, Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	config.FS, config.BootID = spentVolumeFS{config.FS}, 2
	result := make(chan error, 1)
	go func() { _, err := Open(config); result <- err }()
	select {
	case err := <-result:
		require.ErrorIs(t, err, disk.ErrNoSpaceToStart)
	case <-time.After(testTimeout):
		t.Fatalf("Open has not returned after %s", testTimeout)
	}
}

// The file may have a bad block, on which every later rewrite would fail.
func TestBallastIsNotReusedAfterAWriteError(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		sizeBytes := n.truncateHalfOnFullDisk(22)
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "*.data", Count: 1, Error: faultfs.EIO}
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{rule}}))
		n.fs.StartTrace()
		time.Sleep(30 * time.Second)
		renames := slices.DeleteFunc(n.fs.TakeTrace(), func(event faultfs.Event) bool { return event.Operation != faultfs.OperationRename })
		require.Equal(t, rewriteBallastPath, renames[0].Path)
		require.NotEqual(t, renames[0].NewPath, renames[1].Path, "the failed file became the ballast again")
		require.LessOrEqual(t, n.store.segments.GetSizeBytes(), sizeBytes*3/5)
	})
}

// On a file system that copies on write, the overwrite of the last transaction needs free space.
func TestStartReleasesABallastToWriteTheLastTransactionAgain(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		time.Sleep(2 * time.Second) // The ballasts grow.
		n.appendInterleaved(1, 100)
		image, err := n.fs.CrashImage(0)
		require.NoError(t, err)
		restarted := newTestNode(t, image, 1)
		restarted.models = maps.Clone(n.models)
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "segment-*.log", Count: 1, Error: faultfs.ENOSPC}
		require.NoError(t, restarted.fs.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{rule}}))
		restarted.openOnFullDisk()
		defer restarted.close()
		restarted.requireConsistent()
	})
}
