package node

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// runScript runs a shell script with the node's directory in $DIR and a path for a copy in $COPY.
func (n *testNode) runScript(script string) {
	t := n.cluster.t
	t.Helper()
	if _, err := exec.LookPath("rsync"); err != nil && strings.Contains(script, "rsync") {
		devtest.SkipUnlessCI(t, "rsync is not installed")
	}
	command := exec.Command("sh", "-ec", script)
	command.Env = append(os.Environ(), "DIR="+n.options.Directory, "COPY="+n.options.Directory+".copy")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", script, output)
}

// copyScript leaves out the ballast, which only takes time. It backdates the copy,
// because rsync skips a file of the same size that was modified in the same second.
const copyScript = `rm -f $DIR/ballast; cp -a $DIR $COPY; find $COPY -exec touch -t 202001010000 {} +`

// The scripts overwrite in place, so that no inode of an existing file or directory changes.
const (
	overwriteScript = `cp -a $COPY/. $DIR`
	deleteScript    = `cd $DIR; find . -type f | while read name; do [ -e $COPY/$name ] || rm $name; done; `
)

func (g testGroup) requireNoLeader(nodes ...*testNode) {
	g.t.Helper()
	time.Sleep(15 * time.Second)
	for _, n := range nodes {
		status, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER)
		require.Error(g.t, err, "a leader without the record reported %v", status)
	}
}

func TestRestoreInPlaceCannotEraseAcknowledgedRecord(t *testing.T) {
	slow.SkipIfShort(t)
	for name, script := range map[string]string{
		"rsync":                 `rsync -a --delete $COPY/ $DIR/`,
		"rsync in place":        `rsync -a --inplace --delete $COPY/ $DIR/`,
		"rsync by checksum":     `rsync -rc --inplace --delete $COPY/ $DIR/`,
		"delete and overwrite":  deleteScript + overwriteScript,
		"empty and extract":     `find $DIR -type f -delete; tar -C $COPY -c . | tar -C $DIR -x`,
		"all but the marker":    `rm $COPY/stamp*; ` + deleteScript + overwriteScript,
		"main store only":       `rm $DIR/db/*; cp -a $COPY/db/. $DIR/db`,
		"main store and record": `rm $DIR/db/*; cp -a $COPY/db/. $DIR/db; cp $COPY/store.json $DIR`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
				lagging.stop()
				restored.stop()
				restored.runScript(copyScript)
				restored.start()
				g.moveLeader(holder)
				g.appendRecords([]byte("acknowledged"))
				c.stopNodes()

				restored.runScript(script)
				restored.start()
				lagging.start()
				g.requireNoLeader(lagging, restored)
				holder.start()
				g.requireRecords(lagging, 0, []byte("acknowledged"))
			}, withRealDirectory)
		})
	}
}

// killNode leaves the marker as SIGKILL would. The node's directory must be real.
func (n *testNode) killNode() {
	n.runScript(`ls -d $DIR/stamp-* > $COPY.marker`)
	n.stop()
	n.runScript(`[ -e $(cat $COPY.marker) ] || mv $DIR/stamp-* $(cat $COPY.marker)`)
}

// No start and no periodic task lies between the copy and the crash.
func TestRestoreOfCopyIsDetectedAfterOneWrite(t *testing.T) {
	slow.SkipIfShort(t)
	for name, test := range map[string]struct {
		isIdle       bool
		crash, start func(*testNode)
	}{
		"idle and killed":        {true, (*testNode).killNode, (*testNode).start},
		"busy and killed":        {false, (*testNode).killNode, (*testNode).start},
		"idle and without power": {true, (*testNode).crashNode, (*testNode).startAfterReboot},
		"busy and without power": {false, (*testNode).crashNode, (*testNode).startAfterReboot},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
				lagging.stop()
				time.Sleep(time.Second)
				if !test.isIdle {
					g.appendRecords([]byte("in the copy"))
				}
				synctest.Wait()
				restored.runScript(copyScript)
				g.appendRecords([]byte("acknowledged"))
				synctest.Wait()
				test.crash(restored)
				holder.stop()

				// As rsync does, this keeps a marker whose name the copy has too.
				restored.runScript(deleteScript + overwriteScript)
				test.start(restored)
				lagging.start()
				g.requireNoLeader(lagging, restored)
			}, withRealDirectory)
		})
	}
}

// These restores leave the current main store, which the peers then confirm.
func TestPartialRestoreIsDetectedAndLosesNothing(t *testing.T) {
	slow.SkipIfShort(t)
	for name, test := range map[string]struct {
		script string
		isCopy bool
	}{
		"overwrite":       {overwriteScript, true},
		"record only":     {`cp $COPY/store.json $DIR`, true},
		"side files only": {`rm $DIR/side/*; cp -a $COPY/side/. $DIR/side`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, data := createGroupWithPayload(c)
				restored, later := c.nodes[2], generateData(2, payloadBytes)
				restored.stop()
				restored.runScript(copyScript)
				restored.start()
				require.NoError(t, restored.directory.UpdateRecord(func(*identity.Record) {}))
				g.appendRecords(later)
				g.requireRecords(restored, 2, later)
				restored.stop()
				restored.runScript(test.script)
				restored.start()
				require.Equal(t, test.isCopy, restored.directory.GetRecord().MayBeOutdated)
				g.requireRecords(restored, 0, data, []byte("after"), later)
				waitUntil(t, "the side file is back", func() bool { return len(restored.listSideFiles()) == 2 })
			}, withRealDirectory)
		})
	}
}

func TestCrashesAndAttributeChangesNeedNoConfirmation(t *testing.T) {
	slow.SkipIfShort(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		storeID := n.StoreID()
		c.nodes[1].stop()
		for range 6 {
			for range 3 {
				g.appendRecords([]byte("needs the node"))
				time.Sleep(250 * time.Millisecond)
			}
			n.crashNode()
			n.runScript(`chmod -R g+w $DIR; chown -R $(id -u) $DIR; find $DIR -exec touch {} +; mv $DIR $COPY; mv $COPY $DIR`)
			n.start()
			require.Equal(t, storeID, n.StoreID())
			require.False(t, n.directory.GetRecord().MayBeOutdated)
		}
	}, withRealDirectory)
}

func TestClusterOfCopiesConfirmsItself(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		c.stopNodes()
		for _, n := range c.nodes {
			n.runScript(copyScript + `; find $DIR -type f -delete; ` + overwriteScript)
		}
		c.startNodes()
		g.appendRecords([]byte("new"))
		g.requireRecordsOnAll(0, data, []byte("after"), []byte("new"))
		for _, n := range c.nodes {
			require.True(t, n.directory.GetRecord().MayBeOutdated)
			require.Empty(t, n.FormerStoreIDs())
		}
	}, withRealDirectory)
}

// Every voter that the copy knows has missed its later writes, which went to a group that it lacks.
func TestCopyNeedsConfirmationForAGroupThatItLearnsOfLater(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
		known := []*pb.Descriptor{catalog.NewDescriptor(2, "known", []uint64{lagging.StoreID(), restored.StoreID()})}
		later := []*pb.Descriptor{catalog.NewDescriptor(3, "later", []uint64{holder.StoreID(), lagging.StoreID(), restored.StoreID()})}
		createReplicas := func(descriptors []*pb.Descriptor, nodes ...*testNode) {
			for _, n := range nodes {
				require.NoError(t, n.CreateReplicas(t.Context(), descriptors))
			}
		}
		createReplicas(known, lagging, restored)
		lagging.stop()
		restored.stop()
		oldCopy := restored.copyDirectory()
		restored.start()
		createReplicas(later, holder, restored)
		g := testGroup{c, 3}
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()

		restored.options.Directory = oldCopy
		restored.start()
		lagging.start()
		testGroup{c, 2}.getLeader()
		time.Sleep(5 * time.Second)
		restored.restart()
		createReplicas(later, lagging, restored)
		g.requireNoLeader(lagging, restored)
	}, withRealDirectory)
}

func TestRolledBackImageIsDetectedByItsStampDirectory(t *testing.T) {
	stampDirectory := t.TempDir()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		holder, lagging, rolledBack := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		rolledBack.restart()
		require.False(t, rolledBack.directory.GetRecord().MayBeOutdated)
		time.Sleep(time.Second)
		image := rolledBack.takeCrashImage(1)
		g.moveLeader(holder)
		g.appendRecords([]byte("acknowledged"))
		c.stopNodes()

		rolledBack.baseFS = image
		rolledBack.start()
		lagging.start()
		g.requireNoLeader(lagging, rolledBack)

		// The operator's way out if the holder is gone for good.
		require.NoError(t, rolledBack.directory.UpdateRecord(func(r *identity.Record) { r.MayBeOutdated = false }))
		rolledBack.restart()
		g.appendRecords([]byte("after the accepted loss"))
	}, func(n *testNode) { n.options.StampDirectory = stampDirectory })
}

// The peer that saw the later writes shares no group with the image, and does not dial it.
func TestRolledBackImageAsksEveryKnownStoreBeforeItVotes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		holder, rolledBack := c.nodes[0], c.nodes[2]
		time.Sleep(time.Second)
		image, formerID := rolledBack.takeCrashImage(1), rolledBack.StoreID()
		c.createGroup().appendRecords([]byte("acknowledged"))
		c.nodes[1].stop()
		rolledBack.stop()
		require.NoError(t, holder.RemoveReplica(t.Context(), 2, 1))
		time.Sleep(5 * time.Second)
		rolledBack.baseFS = image
		rolledBack.start()
		require.Equal(t, []uint64{formerID}, rolledBack.FormerStoreIDs())
	})
}

func TestNodeStopsWhenItsDirectoryIsReplaced(t *testing.T) {
	slow.SkipIfShort(t)
	for name, test := range map[string]struct {
		script string
		// affectsWAL means that not even the next append may be acknowledged.
		affectsWAL bool
	}{
		"deleted":                 {`rm -r $DIR`, true},
		"renamed":                 {`mv $DIR $COPY`, true},
		"replaced":                {`mv $DIR $COPY; cp -a $COPY $DIR`, true},
		"main store deleted":      {`rm -r $DIR/db`, true},
		"main store replaced":     {`mv $DIR/db $COPY; cp -a $COPY $DIR/db`, true},
		"WAL deleted":             {`rm $DIR/db/*.log`, true},
		"manifest deleted":        {`rm $DIR/db/MANIFEST*`, false},
		"table deleted":           {`rm $DIR/db/*.sst`, false},
		"side directory deleted":  {`rm -r $DIR/side`, false},
		"side directory replaced": {`mv $DIR/side $COPY; mkdir $DIR/side`, false},
		"record deleted":          {`rm $DIR/store.json`, false},
		"restored":                {`cp -a $COPY.old/stamp* $DIR`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, n := c.createGroup(), c.nodes[2]
				require.NoError(t, n.store.Compact(t.Context()))
				time.Sleep(time.Second)
				n.runScript(`mkdir $COPY.old; cp -a $DIR/stamp* $COPY.old`)
				c.nodes[1].stop()
				g.appendRecords([]byte("first"))
				n.runScript(test.script)
				filesBefore := listTree(t, filepath.Dir(n.options.Directory))
				if test.affectsWAL {
					_, err := g.tryAppend([]byte("second"), nil)
					require.Error(t, err)
				}
				waitUntil(t, "the node has stopped", func() bool { return n.Err() != nil })
				require.ErrorContains(t, n.Err(), "no longer the one that the node opened")
				require.NotErrorIs(t, n.Err(), ErrStoreLost)
				_ = n.Close() // The main store fails to close.
				if test.affectsWAL {
					require.Equal(t, filesBefore, listTree(t, filepath.Dir(n.options.Directory)))
				}
			}, withRealDirectory)
		})
	}
}

func listTree(t *testing.T, root string) (paths []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}

func TestImportIsNotAcknowledgedThroughReplacedSideDirectory(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		c.nodes[1].stop()
		c.nodes[2].runScript(`mv $DIR/side $COPY; mkdir $DIR/side`)
		_, err := g.tryAppend(generateData(1, payloadBytes), nil)
		require.Error(t, err)
	}, withRealDirectory)
}

func TestRestoreFromHardLinksIsDetected(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[2]
		n.stop()
		n.runScript(`cp -al $DIR $COPY`)
		n.start()
		n.stop()
		n.runScript(`find $DIR -type f -delete; cp -al $COPY/. $DIR`)
		n.start()
		require.True(t, n.directory.GetRecord().MayBeOutdated)
	}, withRealDirectory)
}

// Either directory may run first. The other one must then still open with its records.
func TestStartLeavesAHardLinkedDirectoryIntact(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, storeID := c.createGroupWithRecord(1000), c.nodes[0].StoreID()
		runScriptOnAll := func(script string) {
			c.stopNodes()
			for _, n := range c.nodes {
				n.runScript(script)
			}
			c.requireCleanStop()
			c.startNodes()
		}
		runScriptOnAll(`cp -al $DIR $COPY`)
		g.appendRecords([]byte("later"))
		runScriptOnAll(`rm -r $DIR; mv $COPY $DIR`)
		require.Equal(t, storeID, c.nodes[0].StoreID())
		g.requireRecordsOnAll(0, generateData(1, 1000))
	}, withRealDirectory)
}

func TestStampDirectoryWithinTheDataDirectoryIsRefused(t *testing.T) {
	directory := t.TempDir()
	for _, stampDirectory := range []string{directory, directory + "/db/stamps"} {
		_, err := Open(Config{Directory: directory, StampDirectory: stampDirectory})
		require.ErrorContains(t, err, "within the data directory")
	}
}

func TestLinkedSubdirectoryIsRefusedAndUnchanged(t *testing.T) {
	for _, name := range []string{"db", "side"} {
		directory, volume := t.TempDir(), t.TempDir()
		link := filepath.Join(directory, name)
		require.NoError(t, os.Symlink(volume, link))
		n, err := Open(Config{Directory: directory})
		if err == nil {
			defer n.Close()
		}
		require.ErrorContains(t, err, link+" is a symbolic link or a mount point")
		target, err := os.Readlink(link)
		require.NoError(t, err)
		require.Equal(t, volume, target)
	}
	link := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Symlink(t.TempDir(), link))
	n, err := Open(Config{Directory: link})
	require.NoError(t, err, "the data directory itself may be a link")
	require.NoError(t, n.Close())
}
