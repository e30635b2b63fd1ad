package node

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// setFormat3 gives a stopped node the record that release 9e0eb49 would have written, with the JSON values of fields.
func (n *testNode) setFormat3(fields map[string]string) {
	t, record := n.cluster.t, map[string]json.RawMessage{}
	require.NoError(t, json.Unmarshal(n.readFiles()[identity.RecordFileName], &record))
	for _, name := range []string{"checksum", "copy_id", "mount_id"} {
		delete(record, name)
	}
	record["format_version"], record["cluster_version"] = []byte("3"), []byte("3")
	for name, value := range fields {
		record[name] = []byte(value)
	}
	data, err := json.Marshal(record)
	require.NoError(t, err)
	require.NoError(t, n.baseFS.Remove(path.Join(n.options.Directory, identity.RecordFileName)))
	n.writeFile(identity.RecordFileName, 0, data)
}

// readFiles returns the contents of the data directory's files by their relative paths.
func (n *testNode) readFiles() map[string][]byte {
	t, files := n.cluster.t, map[string][]byte{}
	for pending := []string{"."}; len(pending) > 0; pending = pending[1:] {
		fullPath := path.Join(n.options.Directory, pending[0])
		info, err := n.baseFS.Stat(fullPath)
		require.NoError(t, err)
		if info.IsDir() {
			names, err := n.baseFS.List(fullPath)
			require.NoError(t, err)
			for _, name := range names {
				pending = append(pending, path.Join(pending[0], name))
			}
			continue
		}
		file, err := n.baseFS.Open(fullPath)
		require.NoError(t, err)
		files[pending[0]], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

// loseLastTransaction stops the first node, and damagedNodes, which are the group's other running voters. Only the
// first then has the record "acknowledged". The others have format 3, and transactionBytes instead of its transaction.
func (g testGroup) loseLastTransaction(damagedNodes []*testNode, transactionBytes []byte) {
	time.Sleep(15 * time.Second)
	images := map[*testNode]vfs.FS{}
	for _, n := range damagedNodes {
		images[n] = n.takeCrashImage(1)
		// The acknowledgement arrives after the leader's own commit, which would save its sync position.
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, Delay: time.Millisecond}}})
	}
	g.appendRecords([]byte("acknowledged"))
	g.nodes[0].stopOnCrashImage()
	for _, n := range damagedNodes {
		n.stop()
		n.baseFS = images[n]
		path, content := n.readLastSegment(nil)
		transactions := segmentlog.ListTransactions(content)
		n.overwriteSegment(path, transactions[len(transactions)-1].End, transactionBytes)
		n.setFormat3(nil)
	}
}

// findLeaderWithoutHolder starts the second node, and the third with start. It reports a leader, which lacks the first node's last record.
func (g testGroup) findLeaderWithoutHolder(start func()) error {
	start()
	g.nodes[1].start()
	time.Sleep(15 * time.Second)
	for _, n := range g.nodes[1:] {
		if _, err := g.getStatus(n, api.Consistency_CONSISTENCY_LEADER); err == nil {
			return errors.New("a leader lacks an acknowledged record")
		}
	}
	return nil
}

func TestLostLastTransactionOfFormat3LosesNoAcknowledgedRecord(t *testing.T) {
	for name, transactionBytes := range map[string][]byte{"altered": []byte("an altered transaction"), "zeroed": make([]byte, 16)} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, holder, damaged := c.createGroup(), c.nodes[0], c.nodes[2]
				c.nodes[1].stop()
				g.loseLastTransaction(c.nodes[2:], transactionBytes)
				require.NoError(t, g.findLeaderWithoutHolder(damaged.start))
				damaged.restart()
				g.requireNoLeader(c.nodes[1:]...)
				require.Equal(t, []string{holder.options.Address}, damaged.GetStatus().AwaitedAddresses)

				holder.start()
				g.requireRecordsOnAll(0, []byte("acknowledged"))
				waitUntil(t, "the replica is confirmed", func() bool { return damaged.countUnconfirmed() == 0 })
				holder.stop()
				damaged.restart()
				g.appendRecords([]byte("without node 0"))
			})
		})
	}
}

func TestTwoLostLastTransactionsOfFiveVotersLoseNoAcknowledgedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfSize(t, 5)
		c.startNodes()
		c.joinNodes()
		g := c.createGroupOn(c.nodes)
		for _, n := range c.nodes[3:] {
			n.stop()
		}
		g.loseLastTransaction(c.nodes[1:3], []byte("an altered transaction"))
		for _, n := range c.nodes[1:] {
			n.start()
		}
		g.requireNoLeader(c.nodes[1:]...)
		c.nodes[0].start()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
	})
}

func TestTornTransactionsOfFormat3OnAllNodesElect(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("acknowledged"))
		for _, n := range c.nodes {
			n.crashWithTornTransaction()
			n.setFormat3(nil)
		}
		c.startNodes()
		g.requireRecordsOnAll(0, []byte("acknowledged"))
	})
}

func TestCleanStopOfFormat3NeedsNoConfirmation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		c.stopNodes()
		for _, n := range c.nodes[1:] {
			n.setFormat3(nil)
			n.start()
		}
		g.appendRecords([]byte("without node 0"))
	}, withRealDirectory)
}

func TestCleanStopOfFormat3IsNoProofForADoubtfulStore(t *testing.T) {
	slow.SkipIfShort(t)
	for name, stop := range map[string]func(*testNode){
		// Release 9e0eb49 saved the handshakes before the copy had caught up.
		"confirmed copy": func(n *testNode) {
			n.stop()
			n.setFormat3(map[string]string{"is_copy": "true", "confirmed_by": fmt.Sprintf("[%d,%d]", n.cluster.nodes[0].StoreID(), n.cluster.nodes[1].StoreID())})
		},
		"earlier torn transaction": func(n *testNode) {
			write := &logstore.Write{}
			write.SetValue("has_uncertain_end", []byte{1})
			require.NoError(n.cluster.t, n.writer.Commit(n.ctx, write))
			n.stop()
			n.setFormat3(nil)
		},
		"reboot": func(n *testNode) {
			n.stop()
			n.setFormat3(nil)
			n.runScript(`touch -t 197101010000 $DIR/stamp-*`)
		},
		"record restored by one revision": func(n *testNode) {
			n.restart()
			n.stop()
			n.setFormat3(map[string]string{"revision": fmt.Sprint(n.directory.GetRecord().Revision - 1)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, n := c.createGroup(), c.nodes[2]
				c.nodes[0].stop()
				stop(n)
				n.start()
				g.requireNoLeader(c.nodes[1:]...)

				// An operator accepts the directory.
				require.NoError(t, n.directory.UpdateRecord(func(r *identity.Record) { r.MayBeOutdated = false }))
				n.restart()
				g.appendRecords([]byte("without node 0"))
			}, withRealDirectory)
		})
	}
}

const maxFixtureIndex = 128

var fixturePaths = []string{format1FixturePath, format2FixturePath, format3FixturePath, format4FixturePath}

// runOnFixtures passes test the stopped nodes of each fixture, on in-memory file systems.
func runOnFixtures(t *testing.T, fixturePaths []string, test func(*testing.T, *testCluster)) {
	for _, fixturePath := range fixturePaths {
		t.Run(path.Base(fixturePath), func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader(fixturePath)
			require.NoError(t, err)
			defer archive.Close()
			root := t.TempDir()
			require.NoError(t, os.CopyFS(root, archive))
			synctest.Test(t, func(t *testing.T) {
				test(t, newCluster(t, func(n *testNode) {
					require.NoError(t, sidestore.CreateDirectory(n.baseFS, n.options.Directory, 0o750))
					_, err := vfs.Clone(vfs.Default, n.baseFS, path.Join(root, n.options.Address), n.options.Directory, vfs.CloneSync)
					require.NoError(t, err)
					if fixturePath == format1FixturePath {
						n.writeFile("ballast", 0, make([]byte, 256<<10)) // The fixture omits this file of its release.
					} else {
						n.options.Address = fmt.Sprint("127.0.0.1:", 17420+len(n.cluster.nodes))
						n.options.Dial = n.cluster.network.NewDialer(n.options.Address)
					}
				}))
			})
		})
	}
}

// readStoredLogs returns the encoded entries of a stopped node by group ID, after Fsck has checked its side files.
func (n *testNode) readStoredLogs() map[uint64][][]byte {
	t := n.cluster.t
	report, err := Fsck(n.baseFS, n.options.Directory)
	require.NoError(t, err)
	require.Empty(t, report.Errors)
	store, err := logstore.Open(logstore.Config{FS: n.baseFS, Directory: n.options.Directory, MustExist: true, ReadOnly: true, Logger: n.options.Logger})
	require.NoError(t, err)
	defer store.Close()
	groupIDs, err := store.ListGroups()
	require.NoError(t, err)
	logs := map[uint64][][]byte{}
	for _, groupID := range groupIDs {
		for index := range uint64(maxFixtureIndex) {
			// The indexes outside the log fail.
			_ = store.VisitEntries(groupID, index, index, func(entry *logstore.Entry) bool {
				logs[groupID] = append(logs[groupID], entry.Encode())
				return true
			})
		}
	}
	return logs
}

func TestRefusedMigrationChangesNothing(t *testing.T) {
	runOnFixtures(t, fixturePaths[:3], func(t *testing.T, c *testCluster) {
		n, refusal := c.nodes[0], errors.New("a peer runs an earlier release")
		n.options.CheckPeers = func(clusterID uint64, addresses []string) error {
			require.NotZero(t, clusterID)
			require.Subset(t, addresses, []string{c.nodes[1].options.Address, c.nodes[2].options.Address})
			return refusal
		}
		files := n.readFiles()
		n.faults = faultfs.New(n.baseFS, 1)
		require.ErrorIs(t, n.tryOpen(), refusal)
		require.True(t, maps.EqualFunc(files, n.readFiles(), slices.Equal))
	})
}

func TestPowerLossAtEveryOperationOfAMigrationOnAFullDisk(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	runOnFixtures(t, fixturePaths, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		formerFiles, logs := n.readFiles(), n.readStoredLogs()
		require.NotEmpty(t, logs)
		var mutex sync.Mutex
		var images []vfs.FS
		n.faults = faultfs.New(n.baseFS, 1)
		n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		n.faults.SetObserver(func(faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, n.takeCrashImage(uint64(len(images))))
		})
		n.openInTime(func() { n.setFaults(faultfs.Faults{}) })
		n.faults.SetObserver(nil)
		storeID := n.StoreID()
		n.stop()

		for _, image := range images {
			n.baseFS = image
			if files, former := n.readFiles(), maps.Clone(formerFiles); slices.Equal(files[identity.RecordFileName], former[identity.RecordFileName]) && !strings.HasSuffix(t.Name(), "format4.zip") {
				for _, files := range []map[string][]byte{files, former} {
					maps.DeleteFunc(files, func(name string, _ []byte) bool {
						return strings.HasPrefix(name, "ballast") || strings.HasSuffix(name, ".tmp")
					})
				}
				require.True(t, maps.EqualFunc(files, former, slices.Equal), "the record is the first file to change")
			}
			// Format 1 has no ballast for a second start, so the room of its only one stays free.
			var freeBytes int64
			if _, err := image.Stat("/data/ballast"); err != nil && formerFiles["ballast.start"] == nil {
				freeBytes = int64(len(formerFiles["ballast"]))
			}
			n.startWithFreeBytes(freeBytes)
			require.Equal(t, storeID, n.StoreID())
			require.EqualValues(t, pb.MinClusterVersion, n.GetClusterVersion())
			require.True(t, n.directory.GetRecord().MayBeOutdated)
			n.stop()
			require.Equal(t, logs, n.readStoredLogs())
		}
	})
}

func TestFixturesServeAndTruncateOnFullDisks(t *testing.T) {
	runOnFixtures(t, fixturePaths, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.startWithFreeBytes(0)
		}
		events := testGroup{c, 2}
		events.requireRecordsOnAll(3, fixturePayload, []byte{}, []byte("state"))
		events.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 5, Force: true}}})
		require.EqualValues(t, 5, events.getFirstOffset())
		c.requireCleanStop()
	})
}

// Format 1 committed through Pebble's WAL, so a start can find far more in it than the ballast holds.
func TestMigrationOfALargeWALOnAFullDisk(t *testing.T) {
	skipLargeDataInRaceBuild(t)
	runOnFixtures(t, fixturePaths[:1], func(t *testing.T, c *testCluster) {
		const valueCount = 100
		n := c.nodes[0]
		logs := n.readStoredLogs()
		db, err := pebble.Open(path.Join(n.options.Directory, logstore.DirectoryName), &pebble.Options{FS: n.baseFS, MemTableSize: 64 << 20})
		require.NoError(t, err)
		for seed := range byte(valueCount) {
			require.NoError(t, db.Set(fmt.Append(nil, "vvalue", seed), generateData(seed, inlineRecordBytes), pebble.Sync))
		}
		require.NoError(t, db.Close())
		require.Greater(t, n.measureWALBytes(), int64(valueCount*inlineRecordBytes))

		n.startWithFreeBytes(0)
		n.crashNode()
		n.start()
		for seed := range byte(valueCount) {
			value, err := n.store.GetValue(fmt.Sprint("value", seed))
			require.NoError(t, err)
			require.True(t, slices.Equal(generateData(seed, inlineRecordBytes), value))
		}
		n.stop()
		require.Equal(t, logs, n.readStoredLogs())
	})
}
