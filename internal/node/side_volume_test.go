package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func withSideDirectory(n *testNode) { n.options.SideDirectory = n.options.Directory + ".side" }

// appendPayloads returns once every running node has the records.
func (g testGroup) appendPayloads(firstOffset uint64, count int) (records [][]byte) {
	for offset := range uint64(count) {
		records = append(records, generateData(byte(firstOffset+offset), 300_000))
	}
	g.appendRecords(records...)
	for _, n := range g.nodes {
		if n.listener != nil {
			g.requireRecords(n, firstOffset, records...)
		}
	}
	return records
}

func (n *testNode) cloneTree(source, target string) {
	require.NoError(n.cluster.t, n.baseFS.RemoveAll(target))
	_, err := vfs.Clone(n.baseFS, n.baseFS, source, target)
	require.NoError(n.cluster.t, err)
}

func (n *testNode) requireRefusedStart(expectedText string) {
	n.cluster.t.Helper()
	n.faults = faultfs.New(n.baseFS, 1)
	require.ErrorContains(n.cluster.t, n.tryOpen(), expectedText)
}

func (n *testNode) removeOwnerFiles() {
	names, err := n.baseFS.List(n.options.SideDirectory)
	require.NoError(n.cluster.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, identity.OwnerFilePrefix) {
			require.NoError(n.cluster.t, n.baseFS.Remove(n.options.SideDirectory+"/"+name))
		}
	}
}

func (n *testNode) requireNoSideFiles(directory string) {
	n.cluster.t.Helper()
	_, err := n.baseFS.Stat(directory + "/side")
	require.ErrorIs(n.cluster.t, err, fs.ErrNotExist)
}

// crossDeviceFS refuses links between the directories below the root, so that a move copies.
type crossDeviceFS struct{ *faultfs.FS }

func (c crossDeviceFS) Unwrap() vfs.FS { return c.FS }

func (c crossDeviceFS) Link(oldPath, newPath string) error {
	if c.PathDir(oldPath) != c.PathDir(newPath) {
		return syscall.EXDEV
	}
	return c.FS.Link(oldPath, newPath)
}

func TestSideFilesMoveAndStayWithoutTheOption(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		records, storeID, former := g.appendPayloads(0, 2), n.StoreID(), n.options.Directory
		for _, directory := range []string{former + ".first", former + ".second", former + ".first", former, former + ".second", former} {
			n.options.SideDirectory = directory
			n.restart()
			n.options.SideDirectory = ""
			n.restart()
			n.options.SideDirectory = directory
			require.Equal(t, storeID, n.StoreID())
			require.False(t, n.directory.GetRecord().MayBeOutdated)
			require.Zero(t, n.files.GetStats().SyncedBytes, "the node has fetched files again")
			records = append(records, g.appendPayloads(uint64(len(records)), 1)...)
			require.Len(t, n.listSideFiles(), len(records))
			if former == n.options.Directory {
				n.requireNoSideFiles(former)
			} else {
				names, err := n.baseFS.List(former + "/side")
				require.NoError(t, err)
				require.Len(t, names, len(records)-1, "files in the former side directory")
			}
			former = directory
		}
		require.Zero(t, n.directory.GetRecord().SideID)
		c.requireCleanStop()
	}, withRealDirectory)
}

// Each image is opened as a node that repeats the move, and as one whose operator has given it up.
func TestMoveOfSideFilesSurvivesEveryCrash(t *testing.T) {
	skipLargeDataInRaceBuild(t)
	for _, move := range [][2]string{{"/data", "/first"}, {"/first", "/second"}, {"/first", "/data"}} {
		t.Run(strings.ReplaceAll(move[0]+" to "+move[1], "/", ""), func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				const recordCount = 2
				c.createGroup().appendPayloads(0, recordCount)
				c.stopNodes()
				n := c.nodes[2]
				n.faults = faultfs.New(n.baseFS, 1)
				images := make(chan vfs.FS, 10_000)
				n.faults.SetObserver(func(event faultfs.Event) {
					if event.Operation != faultfs.OperationWrite && !strings.Contains(event.Path, "/db") && !strings.Contains(event.Path, "ballast") {
						images <- n.takeCrashImage(uint64(len(images)))
						images <- n.takeCrashImage(0)
					}
				})
				config := n.options
				config.FS, config.SideDirectory, config.Logger = crossDeviceFS{n.faults}, move[1], slog.New(slog.DiscardHandler)
				moved, err := Open(config)
				require.NoError(t, err)
				n.faults.SetObserver(nil)
				require.NoError(t, moved.Close())
				require.Greater(t, len(images), 40)
				for index := 0; len(images) > 0; index++ {
					config.FS, config.SideDirectory = <-images, []string{move[1], move[1], "", move[0]}[(index+index/4)%4]
					description := fmt.Sprintf("image %d with --side-dir %q", index, config.SideDirectory)
					// A side directory keeps its files once the record has named it.
					hasBeenCurrent := identity.ReadSideDirectory(config.FS, config.Directory) == move[1]
					reopened, err := Open(config)
					require.NoError(t, err, description)
					require.Equal(t, n.StoreID(), reopened.StoreID(), description)
					current := reopened.directory.JoinSide()
					require.NoError(t, reopened.Close())
					report, err := Fsck(config.FS, config.Directory)
					require.NoError(t, err, description)
					require.Empty(t, report.Errors, description)
					require.EqualValues(t, recordCount, report.SideFileCount, description)
					for _, directory := range move {
						names, _ := config.FS.List(directory + "/side")
						if directory == "/first" && move[0] == directory {
							require.Len(t, names, recordCount, description)
						} else if directory+"/side" != current && (directory == config.Directory || !hasBeenCurrent) {
							require.Empty(t, names, "%s: %s", description, directory)
						}
					}
				}
			}, func(n *testNode) { n.options.SideDirectory = move[0] })
		})
	}
}

func TestFailedMoveLeavesTheSideFiles(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		records := g.appendPayloads(0, 3)
		n.stop()
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "*.payload", SkipCount: 12, Error: faultfs.ENOSPC}}})
		config := n.options
		config.FS, config.SideDirectory = crossDeviceFS{n.faults}, "/small"
		_, err := Open(config)
		require.ErrorIs(t, err, syscall.ENOSPC)
		n.requireNoSideFiles("/small")
		directory, err := identity.OpenUnchanged(n.baseFS, n.options.Directory)
		require.NoError(t, err)
		require.Zero(t, directory.GetRecord().SideID, "release a8ff57eb would refuse the directory")
		require.NoError(t, directory.Close())
		c.stopNodes()
		n.start()
		require.Len(t, n.listSideFiles(), len(records))
		c.requireCleanStop()
	})
}

func TestStopInterruptsAMoveOfSideFiles(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const recordCount = 20
		c.createGroup().appendPayloads(0, recordCount)
		c.stopNodes()
		n := c.nodes[2]
		withSideDirectory(n)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		n.faults.SetObserver(func(event faultfs.Event) {
			if event.Operation == faultfs.OperationLink {
				cancel()
			}
		})
		config := n.options
		config.MoveContext = ctx
		_, err := Open(config)
		require.ErrorIs(t, err, context.Canceled)
		require.Less(t, len(n.listSideFiles()), recordCount/2)
		n.start()
		require.Len(t, n.listSideFiles(), recordCount)
		n.requireNoSideFiles(n.options.Directory)
		c.requireCleanStop()
	})
}

// The replaced node alone holds the last record's entry in its majority. It must not vote for the node that lacks it.
func TestEmptyOrOlderSideVolumeIsRepairedAndKeepsItsVotes(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, holder, lagging, n := c.createGroup(), c.nodes[0], c.nodes[1], c.nodes[2]
			records, storeID := g.appendPayloads(0, 1), n.StoreID()
			n.stop()
			n.cloneTree(n.options.SideDirectory, "/image")
			n.start()
			lagging.stop()
			records = append(records, g.appendPayloads(1, 1)...)
			c.stopNodes()
			if n.cloneTree("/image", n.options.SideDirectory); isEmpty {
				require.NoError(t, n.baseFS.RemoveAll(n.options.SideDirectory))
				n.requireRefusedStart("is unavailable")
				_, err := Fsck(n.baseFS, n.options.Directory)
				require.ErrorContains(t, err, "is unavailable")
				n.requireNoSideFiles(n.options.SideDirectory)
				require.NoError(t, n.baseFS.MkdirAll(n.getPath("side"), 0o700))
			}
			n.start()
			lagging.start()
			require.Equal(t, storeID, n.StoreID())
			require.NotZero(t, n.GetStatus().DamagedFileCount)
			for range 30 {
				lagging.Campaign([]uint64{g.id})
				time.Sleep(time.Second)
				require.Zero(t, lagging.GetStatus().ElectionCount)
			}
			holder.start()
			g.requireRecordsOnAll(0, records...)
			waitUntil(t, "the files are repaired", func() bool { return n.GetStatus().DamagedFileCount == 0 })
			c.requireCleanStop()
		}, withSideDirectory)
	}
}

func TestNodeWithAnEmptySideVolumeIsCaughtUpOnlyWithItsFiles(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		g.appendPayloads(0, 3)
		time.Sleep(time.Second)
		emptySideVolume := func(n *testNode) {
			n.stop()
			require.NoError(t, errors.Join(n.baseFS.RemoveAll(n.options.SideDirectory), n.baseFS.MkdirAll(n.getPath("side"), 0o700)))
			n.start()
		}
		for _, n := range c.nodes[:2] {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "*.payload", Stall: true}}})
		}
		emptySideVolume(n)
		time.Sleep(repairProgressTimeout / 2)
		require.ErrorContains(t, n.CheckCaughtUp(), "3 missing side files")
		for _, n := range c.nodes[:2] {
			n.setFaults(faultfs.Faults{})
		}
		waitUntil(t, "the node has caught up", func() bool { return n.CheckCaughtUp() == nil })
		require.Len(t, n.listSideFiles(), 3)

		// A cold start completes although no peer has the files.
		c.stopNodes()
		emptySideVolume(n)
		time.Sleep(2 * repairProgressTimeout)
		require.NoError(t, n.CheckCaughtUp())
	}, withSideDirectory)
}

func TestOlderDataDirectoryDeletesNoSideFile(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		records := g.appendPayloads(0, 1)
		image := n.takeCrashImage(0) // It is of the same boot, and has the authentic sync position file.
		records = append(records, g.appendPayloads(1, 1)...)
		c.stopNodes()
		require.NoError(t, n.baseFS.RemoveAll(n.options.Directory))
		_, err := vfs.Clone(image, n.baseFS, n.options.Directory, n.options.Directory)
		require.NoError(t, err)
		// A move keeps the evidence.
		for _, directory := range []string{n.options.SideDirectory, n.options.SideDirectory, n.options.Directory, "/other"} {
			n.options.SideDirectory = directory
			n.requireRefusedStart("is an older copy than its side directory")
			require.Len(t, n.listSideFiles(), len(records))
		}
		n.removeOwnerFiles()
		n.start()
		require.True(t, n.directory.GetRecord().MayBeOutdated)
	}, withSideDirectory, func(n *testNode) { n.options.TrustsDisk = true })
}

func TestOwnerFileFollowsARunningNode(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		olderImage := n.takeCrashImage(0)
		g.appendPayloads(0, 1)
		time.Sleep(time.Second)
		_, err := vfs.Clone(n.baseFS, olderImage, n.options.SideDirectory, n.options.SideDirectory)
		require.NoError(t, err)
		c.stopNodes()
		n.baseFS = olderImage
		n.requireRefusedStart("is an older copy than its side directory")
	}, withSideDirectory)
}

func TestNodeStopsWhenItsOwnerFileIsRemoved(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		time.Sleep(time.Second)
		synctest.Wait()
		n.removeOwnerFiles()
		_, _ = g.tryAppend([]byte("record"), nil) // The node may stop before it answers.
		waitUntil(t, "the node stops", func() bool { return n.Err() != nil })
		require.ErrorIs(t, n.Err(), identity.ErrReplaced)
		_ = n.Close() // The main store fails to close.
	}, withSideDirectory)
}

func TestForeignSideVolumeIsRefusedUnchanged(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup().appendPayloads(0, 1)
		n, owner := c.nodes[1], c.nodes[2]
		own, names := n.options, owner.listSideFiles()
		n.stop()
		n.options.SideDirectory = owner.options.SideDirectory
		n.requireRefusedStart("lock held")
		owner.stop()
		n.requireRefusedStart(fmt.Sprintf("belongs to store %016x", owner.StoreID()))
		n.options.Directory = own.Directory + ".empty"
		n.requireRefusedStart(fmt.Sprintf("belongs to store %016x", owner.StoreID()))
		n.options.Directory, n.options.SideDirectory = owner.options.SideDirectory, ""
		n.requireRefusedStart("expected a data directory")
		n.options.Directory, n.options.SideDirectory = own.Directory, owner.options.Directory
		n.requireRefusedStart("is the data directory of another node")
		n.options.SideDirectory = own.Directory + "/side"
		n.requireRefusedStart("within the data directory")
		n.options = own
		require.Equal(t, names, owner.listSideFiles())
		n.start()
		owner.start()
		c.requireCleanStop()
	}, withRealDirectory, withSideDirectory)
}

// A copy's record names the side directory of the original.
func TestCopiedNodeLeavesTheSideFilesOfItsOriginal(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		original := n.options
		g.appendPayloads(0, 1)
		n.stop()
		n.cloneTree(original.Directory, original.Directory+".older")
		n.start()
		g.appendPayloads(1, 1)
		c.stopNodes()
		names := n.listSideFiles()

		// The first refusal records the copy's origin, so only the owner file exposes it at the second start.
		n.options.Directory = original.Directory + ".older"
		n.requireRefusedStart("is an older copy than its side directory")
		n.options.SideDirectory = n.options.Directory + ".side"
		n.requireRefusedStart("is an older copy than its side directory")
		n.options = original
		require.Equal(t, names, n.listSideFiles())

		for _, isLost := range []bool{false, true} {
			n.options.Directory = fmt.Sprint(original.Directory, ".lost-", isLost)
			n.options.SideDirectory = n.options.Directory + ".side"
			n.cloneTree(original.Directory, n.options.Directory)
			directory, err := identity.OpenUnchanged(n.baseFS, n.options.Directory)
			require.NoError(t, err)
			require.NoError(t, directory.UpdateRecord(func(r *identity.Record) { r.IsLost = isLost }))
			require.NoError(t, directory.Close())
			n.start()
			require.Equal(t, names, n.listSideFiles())
			n.stop()
			n.options = original
			require.Equal(t, names, n.listSideFiles())
		}
		n.start()
	}, withRealDirectory, withSideDirectory)
}

func TestUnusableSideDirectoryPathIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[2]
		own := n.options
		n.stop()
		n.options.SideDirectory = own.SideDirectory + "\xe9"
		n.requireRefusedStart("is not UTF-8")
		n.options.SideDirectory = own.SideDirectory + "/side"
		n.requireRefusedStart("within a directory of side files")
		n.options.Directory, n.options.SideDirectory = own.Directory+".parent/side", own.Directory+".parent"
		n.requireRefusedStart("within a directory of side files")
		n.options = own
		n.start()
	}, withRealDirectory, withSideDirectory)
}

func TestNewStoreRetainsTheFilesOfItsSideVolume(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup().appendPayloads(0, 2)
		lost, replaced := c.nodes[1], c.nodes[2]
		require.NoError(t, lost.directory.MarkLost())
		c.stopNodes()
		require.NoError(t, replaced.baseFS.RemoveAll(replaced.options.Directory))
		replaced.requireRefusedStart("belongs to store")
		replaced.removeOwnerFiles()
		for _, n := range c.nodes[1:] {
			n.start()
			n.restart()
			require.Len(t, n.listSideFiles(), 2)
			require.NoError(t, n.DiscardFormerStore(n.FormerStoreIDs()[0], nil))
			waitUntil(t, "the files are discarded", func() bool { return len(n.listSideFiles()) == 0 })
			n.restart()
		}
	}, withSideDirectory)
}

func TestSideVolumeAtAnotherPathIsUsedInPlace(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup().appendPayloads(0, 2)
		n := c.nodes[2]
		c.stopNodes()
		require.NoError(t, n.baseFS.Rename(n.options.SideDirectory, n.options.SideDirectory+".new"))
		n.options.SideDirectory += ".wrong"
		n.requireRefusedStart("is unavailable")
		n.options.SideDirectory = strings.TrimSuffix(n.options.SideDirectory, ".wrong") + ".new"
		n.start()
		require.Zero(t, n.GetStatus().DamagedFileCount)
		c.requireCleanStop()
	}, withRealDirectory, withSideDirectory)
}

// Release a8ff57eb must refuse the directory, and remain a peer.
func TestSideDirectoryDoesNotRaiseTheRequiredVersion(t *testing.T) {
	n := newCluster(t, withSideDirectory).nodes[0]
	for index, directory := range []string{n.options.SideDirectory, n.options.Directory} {
		n.options.SideDirectory = directory
		n.restart()
		n.restart()
		require.EqualValues(t, pb.ClusterVersion4, n.GetRequiredVersion())
		record, err := n.directory.ReadFile(identity.RecordFileName)
		require.NoError(t, err)
		require.Contains(t, string(record), fmt.Sprintf(`"format_version": %d,`, pb.ClusterVersion5-index))
	}
}

func TestMaxDiskCoversBothVolumes(t *testing.T) {
	const maxDiskBytes = 32 << 20
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(repeatRecord(100, 100_000)...)
		time.Sleep(time.Second)
		var err error
		for seed := byte(0); err == nil; seed++ {
			_, err = g.tryAppend(generateData(seed, payloadBytes), nil)
		}
		time.Sleep(5 * time.Second) // The leadership moves while the nodes fill up.
		_, err = g.tryAppend(generateData(0, 4*payloadBytes), nil)
		requireCode(t, api.Code_CODE_DISK_FULL, err)
		status := c.nodes[0].GetStatus()
		require.Greater(t, status.DataVolume.UsedBytes, uint64(10_000_000))
		require.Equal(t, status.DiskUsedBytes, status.DataVolume.UsedBytes+status.SideVolume.UsedBytes)
		require.EqualValues(t, maxDiskBytes, status.DiskUsedBytes+status.DiskAvailableBytes)
	}, withSideDirectory, func(n *testNode) { n.options.MaxDiskBytes = maxDiskBytes })
}

// A start would advance the owner file, after which the original is refused as older and its files are truncated.
func TestCopiedNodeUsesTheSideVolumeOnlyIfTheOptionNamesIt(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup().appendPayloads(0, 1)
		c.stopNodes()
		n := c.nodes[2]
		original := n.options
		n.cloneTree(original.Directory, original.Directory+".copy")
		n.cloneTree(original.Directory, original.Directory+".lost")
		directory, err := identity.OpenUnchanged(n.baseFS, original.Directory+".lost")
		require.NoError(t, err)
		require.NoError(t, errors.Join(directory.MarkLost(), directory.Close()))
		for _, suffix := range []string{".copy", ".copy", ".lost", ".lost"} {
			n.options.Directory, n.options.SideDirectory = original.Directory+suffix, ""
			n.requireRefusedStart("may still belong to the original")
		}
		n.options = original
		n.start()
		require.False(t, n.directory.GetRecord().MayBeOutdated)
		n.stop()

		n.options.Directory += ".moved"
		n.cloneTree(original.Directory, n.options.Directory)
		n.start()
		n.options.SideDirectory = ""
		n.restart()
		require.Equal(t, 1, n.files.GetStats().FileCount)
		require.Zero(t, n.GetStatus().DamagedFileCount)
	}, withRealDirectory, withSideDirectory)
}

// An in-memory directory has no origin, so its clone is an exact image.
func TestDiskImageLeavesTheSideFilesOfItsOriginal(t *testing.T) {
	for _, sideDirectory := range []string{"/image.side", "/image"} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			c.createGroup().appendPayloads(0, 2)
			c.stopNodes()
			n := c.nodes[2]
			original, names := n.options, n.listSideFiles()
			n.cloneTree(original.Directory, "/image")
			n.options.Directory, n.options.SideDirectory = "/image", sideDirectory
			n.start()
			require.Equal(t, names, n.listSideFiles())
			n.stop()
			n.options = original
			n.start()
			require.Equal(t, names, n.listSideFiles())
		}, withSideDirectory)
	}
}

// The image's record names as obsolete the volume that the original has adopted since.
func TestImageOfAnInterruptedMoveLeavesTheSideFilesOfItsOriginal(t *testing.T) {
	for _, sideDirectory := range []string{"", "/image.side", "/data.side"} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			c.createGroup().appendPayloads(0, 2)
			c.stopNodes()
			n := c.nodes[2]
			names := n.listSideFiles()
			withSideDirectory(n)
			n.faults = faultfs.New(n.baseFS, 1)
			images := make(chan vfs.FS, len(names))
			n.faults.SetObserver(func(event faultfs.Event) {
				if event.Operation == faultfs.OperationLink {
					images <- n.takeCrashImage(0)
				}
			})
			n.open()
			n.stop()
			_, err := vfs.Clone(<-images, n.baseFS, n.options.Directory, "/image")
			require.NoError(t, err)

			config := n.options
			config.FS, config.Directory, config.SideDirectory = crossDeviceFS{faultfs.New(n.baseFS, 1)}, "/image", sideDirectory
			image, err := Open(config)
			if sideDirectory == n.options.SideDirectory {
				require.ErrorContains(t, err, "is an older copy than its side directory")
			} else {
				require.NoError(t, err)
				require.NoError(t, image.Close())
			}
			require.Equal(t, names, n.listSideFiles())
			n.start()
			require.Zero(t, n.GetStatus().DamagedFileCount)
		})
	}
}

// The stalled rename stands for the interval between two renames of the owner file.
func TestImageFromJustBeforeACrashDeletesNoSideFile(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		time.Sleep(time.Second)
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: identity.OwnerFilePrefix + "*", Stall: true}}})
		image := n.takeCrashImage(0)
		g.appendPayloads(0, 1)
		_, err := vfs.Clone(n.baseFS, image, n.options.SideDirectory, n.options.SideDirectory)
		require.NoError(t, err)
		c.stopNodes()
		n.baseFS, n.faults = image, faultfs.New(image, 1)
		var violation error
		if n.tryOpen() == nil && len(n.listSideFiles()) == 0 {
			violation = errors.New("the start of an older data directory has deleted a newer side file")
		}
		knownbug.ExpectFailure(t, "An image of the data volume from just before a crash", violation)
	}, withSideDirectory)
}
