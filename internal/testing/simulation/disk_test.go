package simulation

import (
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	stallThreshold  = 2 * time.Second
	maxRestartDelay = 2 * time.Second
	// At these amounts of free space, the side store reports the level of the same name.
	importsRefusedFreeBytes = 900 << 20
	writesRefusedFreeBytes  = 400 << 20
	exhaustedFreeBytes      = 100 << 20
)

func (n *node) Submit(write *logstore.Write) {
	n.writes = append(n.writes, write)
	n.scheduleCommit()
}

func (n *node) scheduleCommit() {
	if !n.isCommitting && len(n.writes) > 0 {
		n.isCommitting, n.commitStart = true, n.c.now
		n.schedule(n.minCommitDelay+n.c.drawDelay(n.maxCommitDelay), n.commitWrites)
	}
}

// takeBatch removes a prefix of the queue, without the writes of one group at
// times. Like logstore.Writer, it keeps the order within each group.
func (n *node) takeBatch() (batch []*logstore.Write) {
	count, skippedGroupID := len(n.writes), uint64(0)
	if n.c.drawBool(0.3) {
		count = 1 + n.c.random.IntN(count)
	}
	if last := n.writes[count-1].GroupID(); last != n.writes[0].GroupID() && n.c.drawBool(0.3) {
		skippedGroupID = last
	}
	n.writes = slices.DeleteFunc(n.writes, func(write *logstore.Write) bool {
		if count--; count < 0 || write.GroupID() == skippedGroupID {
			return false
		}
		batch = append(batch, write)
		return true
	})
	return batch
}

func (n *node) commitWrites() {
	if n.isDiskStalled {
		n.schedule(50*time.Millisecond, n.commitWrites)
		return
	}
	n.maintainSegments()
	batch := n.takeBatch()
	if n.failsWALSync {
		n.injectSyncFailure("*.log")
		defer n.setDiskFaults(faultfs.Faults{})
	}
	image, err := n.commitWithCrashPoint(batch)
	n.c.counts["commit"]++
	switch {
	case image != nil:
		n.c.record("power loss in commit", "store %d before %s", n.id, n.crashPoint)
		n.replaceDisk(image)
		n.c.schedule(n.c.drawDelay(maxRestartDelay), n.start)
	case err != nil:
		n.c.check(len(n.diskFaults.Rules) > 0 || n.hasFailed.Load() || len(n.damagedUploads) > 0, "no unexpected error", "commit on store %d: %v", n.id, err)
		n.restartAfterFailure()
	default:
		n.schedule(n.c.drawDelay(n.maxCommitDelay), func() {
			for _, write := range batch {
				n.post(func() { n.set.CompleteWrite(write) })
			}
			n.isCommitting = false
			n.scheduleCommit()
		})
	}
}

// maintainSegments stands in for the segment log's goroutine. Its schedule takes nothing from the seed's random numbers.
// A checkpoint precedes a crash point, because it syncs Pebble's WAL, which is otherwise written at varying times.
func (n *node) maintainSegments() {
	maintain := n.store.WriteCheckpoint
	switch syncCount := n.store.GetSyncPosition().SyncCount; {
	case len(n.diskFaults.Rules) > 0 || n.hasFailed.Load():
		return
	case syncCount%61 == 0:
		maintain = n.store.CompactSegments
	case syncCount%17 != 0 && n.crashPoint == "":
		return
	}
	n.c.checkNoError(maintain(n.c.t.Context()), "maintain segments")
}

func (n *node) restartAfterFailure() {
	n.c.record("failed store", "store %d", n.id)
	n.cutPower()
	n.c.schedule(n.c.drawDelay(maxRestartDelay), n.start)
}

// commitWithCrashPoint returns a crash image if the commit reached n.crashPoint.
func (n *node) commitWithCrashPoint(batch []*logstore.Write) (image *vfs.MemFS, err error) {
	if n.crashPoint == "" {
		return nil, n.store.Commit(batch...)
	}
	n.syncMainStoreDirectory()
	fs, crashPoint, seed := n.fs, n.crashPoint, n.c.random.Uint64()
	images := make(chan *vfs.MemFS, 1)
	fs.SetObserver(func(event faultfs.Event) {
		if event.Operation == crashPoint && len(images) == 0 && (path.Ext(event.Path) == ".log" || path.Base(event.Path) == sidestore.DirectoryName) {
			image, err := fs.CrashImage(seed)
			if err != nil {
				n.c.t.Errorf("crash image of store %d: %v", n.id, err)
			}
			images <- image
		}
	})
	err = n.store.Commit(batch...)
	fs.SetObserver(nil)
	if len(images) > 0 {
		image = <-images
	}
	return image, err
}

// syncMainStoreDirectory keeps Pebble's background unlinks, whose order varies
// between runs, out of the crash image's random choices. The tests of logstore cover them.
func (n *node) syncMainStoreDirectory() {
	directory, err := n.fs.OpenDir(path.Join(dataDirectory, logstore.DirectoryName))
	n.c.checkNoError(err, "open main store directory")
	defer directory.Close()
	n.c.checkNoError(directory.Sync(), "sync main store directory")
}

func (n *node) injectSyncFailure(pathPattern string) {
	operations := []faultfs.Operation{faultfs.OperationSync, faultfs.OperationSyncDirectory}
	n.setDiskFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: operations, PathPattern: pathPattern, Error: faultfs.EIO, Count: 1}}})
}

func (n *node) replaceDisk(image *vfs.MemFS) {
	n.stop()
	n.disk = image
}

// cutPower stops the node and drops a random part of its unsynced changes.
func (n *node) cutPower() {
	if n.isUp() {
		n.c.record("power loss", "store %d", n.id)
		n.syncMainStoreDirectory()
		image, err := n.fs.CrashImage(n.c.random.Uint64())
		n.c.checkNoError(err, "build crash image")
		n.replaceDisk(image)
	}
}

// kill stops the node and keeps all that it wrote.
func (n *node) kill() {
	if n.isUp() {
		n.c.record("kill", "store %d", n.id)
		image := vfs.NewMem()
		_, err := vfs.Clone(n.disk, image, dataDirectory, dataDirectory)
		n.c.checkNoError(err, "copy disk")
		n.replaceDisk(image)
	}
}

// loseStore destroys the node's disk, and returns the new store that takes its place.
func (n *node) loseStore() *node {
	n.c.record("lost store", "store %d", n.id)
	n.stop()
	n.isLost = true
	return n.c.addNode()
}

func (n *node) setDiskFaults(faults faultfs.Faults) {
	n.diskFaults = faults
	if n.isUp() {
		n.c.checkNoError(n.fs.SetFaults(faults), "set disk faults")
	}
}

func (n *node) setDiskStalled(isStalled bool) {
	if n.isUp() {
		n.isDiskStalled = isStalled
	}
}

func getSidePath(name sidestore.FileName) string {
	return path.Join(dataDirectory, sidestore.DirectoryName, name.String())
}

func (n *node) listReferences() []sidestore.Reference {
	references, err := n.store.ListReferences()
	n.c.checkNoError(err, "list references")
	return references
}

// damageFile overwrites the first byte of a side file, or removes the file.
func (n *node) damageFile(reference sidestore.Reference, removes bool) {
	n.c.record("damaged file", "store %d, %s, removed %t", n.id, reference.Name, removes)
	n.damagedUploads[string(reference.PayloadInfo.UploadId)] = true
	name := getSidePath(reference.Name)
	if _, err := n.fs.Stat(name); err != nil {
		return // An earlier call removed it.
	}
	if removes {
		n.c.checkNoError(n.fs.Remove(name), "remove side file")
		return
	}
	file, err := n.fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	n.c.checkNoError(err, "open side file")
	defer file.Close()
	_, err = file.WriteAt([]byte{^makePayload(reference.PayloadInfo.UploadId)[0]}, 0)
	n.c.checkNoError(err, "overwrite side file")
}
