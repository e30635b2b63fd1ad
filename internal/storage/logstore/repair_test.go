package logstore

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

const databaseDirectory = dataDirectory + "/" + DirectoryName

// startNodeWithCopies returns a node whose group 2 holds the entries 2 through 9, with one record each, and a peer's copies of them.
func startNodeWithCopies(t *testing.T) (*testNode, map[uint64]*Entry) {
	n, copies := newTestNode(t, vfs.NewMem(), 1), map[uint64]*Entry{}
	n.disableMaintenance = true
	t.Cleanup(n.close)
	n.runScript("open\ncreate g2\nappend g2 index=2 term=2 100 101 @a 103 104\nappend g2 index=7 term=3 105 106 107\nvote g2 term=4\ncommit\ncheckpoint")
	require.NoError(t, n.store.VisitEntries(2, 2, 9, func(entry *Entry) bool {
		var err error
		copies[entry.Index], err = DecodeEntry(entry.Index, entry.Encode())
		require.NoError(t, err)
		return true
	}))
	return n, copies
}

func (n *testNode) flipBit(path string, offset int) {
	data, err := readFile(n.fs, path)
	require.NoError(n.t, err)
	file, err := n.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(n.t, err)
	_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
	require.NoError(n.t, errors.Join(err, file.Sync(), file.Close()))
}

// damageEntries flips a bit in each entry's stored data.
func (n *testNode) damageEntries(entries ...*Entry) {
	names, err := n.fs.List(databaseDirectory)
	require.NoError(n.t, err)
	for _, name := range names {
		data, err := readFile(n.fs, databaseDirectory+"/"+name)
		require.NoError(n.t, err)
		for _, entry := range entries {
			if offset := bytes.Index(data, entry.Encode()); offset >= 0 && strings.HasPrefix(name, "segment-") {
				n.flipBit(databaseDirectory+"/"+name, offset+len(entry.Encode())-1)
			}
		}
	}
}

func (n *testNode) requireRepairedCount(expectedCount int, copies ...*Entry) {
	repairedCount, err := n.store.RepairEntries(n.t.Context(), map[uint64][]*Entry{2: copies})
	require.NoError(n.t, err)
	require.Equal(n.t, expectedCount, repairedCount)
}

func TestDamagedEntriesAreListedAndRepaired(t *testing.T) {
	n, copies := startNodeWithCopies(t)
	n.damageEntries(copies[3], copies[4], copies[8])
	expected := []*pb.EntryRange{{First: 3, Last: 4}, {First: 8, Last: 8}}
	for _, script := range []string{"", "compact", "close\nopen"} {
		n.runScript(script)
		_, err := n.logs[2].GetEntry(3)
		require.EqualValues(t, 3, AsDamagedEntry(err).Index)
		require.NotErrorIs(t, err, ErrDamaged)
		result, err := n.store.ScrubEntries(2, 0, 1<<20)
		require.NoError(t, err)
		require.Equal(t, expected, result.Damaged)
		require.Zero(t, result.NextIndex)
		suspects, _, err := n.store.ScrubSegmentBatch(0, func(int) error { return nil })
		require.NoError(t, err)
		if hasOneTransaction := script == ""; hasOneTransaction {
			require.Equal(t, []*pb.EntryRange{{First: 2, Last: 9}}, suspects[2])
		} else {
			require.Equal(t, expected, suspects[2])
		}
		check, err := n.store.Recount(2, 2, 9, newFileChecker(n.fs))
		require.NoError(t, err)
		require.Equal(t, expected, check.DamagedEntries)
		require.Len(t, check.Errors, 1)
		require.EqualValues(t, 1, check.SideFileCount)
		require.False(t, check.HasLogChecksum)
	}
	n.requireRepairedCount(2, copies[4], copies[5], copies[8])
	n.requireRepairedCount(1, copies[3])
	n.runScript("close\nopen")
	n.requireConsistent()
}

func TestRepairIgnoresCopyOfAnotherTerm(t *testing.T) {
	n, copies := startNodeWithCopies(t)
	n.runScript("append g2 index=9 term=4 107\ncommit")
	current, err := n.logs[2].GetEntry(9)
	require.NoError(t, err)
	n.damageEntries(current)
	n.requireRepairedCount(0, copies[9])
	n.requireRepairedCount(1, current)
	n.requireConsistent()
}

func TestLogWithDamagedSuffixKeepsItsVoteAndItsEnd(t *testing.T) {
	for firstDamaged := uint64(2); firstDamaged <= 9; firstDamaged++ {
		n, copies := startNodeWithCopies(t)
		for index := firstDamaged; index <= 9; index++ {
			n.damageEntries(copies[index])
		}
		n.runScript("close\nopen")
		log := n.logs[2]
		term, vote, _ := log.GetHardState()
		require.Equal(t, []uint64{4, 1, 9, 3}, []uint64{term, vote, log.GetLast().Index, log.GetLast().Term})
		require.NotNil(t, AsDamagedEntry(log.LoadLastTotals()))
		require.NotNil(t, AsDamagedEntry(log.Append([]RaftEntry{{Index: 10, Term: 4}})))
		require.Nil(t, log.TakeWrite())
		for index := firstDamaged; index <= 9; index++ {
			require.False(t, log.HasLastTotals())
			n.requireRepairedCount(1, copies[index])
		}
		require.NoError(t, log.LoadLastTotals())
		require.Equal(t, copies[9].Position, log.GetLast())
		n.runScript("append g2 index=10 term=4 10\ncommit")
		n.requireConsistent()
	}
}

func TestOverwriteOrSnapshotDiscardsDamagedLastEntry(t *testing.T) {
	for _, command := range []string{"append g2 index=9 term=4 10", "snapshot g2 index=20 term=4"} {
		n, copies := startNodeWithCopies(t)
		n.damageEntries(copies[9])
		n.runScript("close\nopen\n" + command + "\ncommit")
		require.True(t, n.logs[2].HasLastTotals())
		n.requireConsistent()
	}
}

func TestPositionOfDamagedEntryHasSecondSources(t *testing.T) {
	n, copies := startNodeWithCopies(t)
	checkpoint := makeCheckpoint(9)
	checkpoint.Applied = copies[9].ToProto()
	n.logs[2].SaveCheckpoint(checkpoint)
	require.NoError(t, n.store.Commit(n.logs[2].TakeWrite()))
	n.damageEntries(copies[3], copies[6], copies[9])
	n.runScript("close\nopen")
	require.True(t, n.logs[2].HasLastTotals())
	for index, expected := range copies {
		position, err := n.logs[2].GetPosition(index)
		require.NoError(t, err)
		require.Equal(t, expected.Position, position)
	}
}

func TestSearchFindsEveryIntactRecord(t *testing.T) {
	for _, damaged := range [][]uint64{{2}, {5, 6}, {3, 4, 5, 7, 8}, {2, 3, 4, 5, 6, 7, 8}} {
		n, copies := startNodeWithCopies(t)
		for _, index := range damaged {
			n.damageEntries(copies[index])
			delete(copies, index)
		}
		for index, entry := range copies {
			previous, err := n.store.FindOffset(2, n.logs[2].GetBase(), n.logs[2].GetLast(), entry.NextOffset-1)
			require.NoError(t, err, "entry %d beside damaged entries %v", index, damaged)
			require.Equal(t, []uint64{index - 1, entry.NextOffset - 1}, []uint64{previous.Index, previous.NextOffset})
		}
	}
}

func TestScrubFindsDamagedTable(t *testing.T) {
	n, _ := startNodeWithCopies(t)
	require.NoError(t, n.store.db.Flush())
	scrubIndex := func(paceErr error) ([]string, error) {
		return n.store.ScrubIndex(t.Context(), func(int) error { return paceErr })
	}
	damagedTables, err := scrubIndex(nil)
	require.NoError(t, err)
	require.Empty(t, damagedTables)
	damagedTables, err = scrubIndex(errors.ErrUnsupported)
	require.ErrorIs(t, err, errors.ErrUnsupported)
	require.Empty(t, damagedTables)

	paths, err := n.store.listTablePaths()
	require.NoError(t, err)
	n.flipBit(paths[0], 20)
	n.flipBit(paths[0], 30) // One altered byte would be corrected.
	damagedTables, err = scrubIndex(nil)
	require.NoError(t, err)
	require.Len(t, damagedTables, 1)
	require.NoError(t, n.store.getFailure())
}

// failingOpenFS fails each Open with err.
type failingOpenFS struct {
	vfs.FS
	err error
}

func (f failingOpenFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return nil, &os.PathError{Op: "open", Path: path, Err: f.err}
}

func TestResourceExhaustionIsNotTableDamage(t *testing.T) {
	n, _ := startNodeWithCopies(t)
	require.NoError(t, n.store.db.Flush())
	for errno, isDamage := range map[syscall.Errno]bool{syscall.EMFILE: false, syscall.ENFILE: false, syscall.ENOMEM: false, syscall.EIO: true, syscall.ENOENT: true} {
		store := &Store{db: n.store.db, config: n.store.config, mayHavePebbleEntries: true}
		store.config.FS = failingOpenFS{n.fs, errno}
		damagedTables, err := store.ScrubIndex(t.Context(), func(int) error { return nil })
		r := &recount{store: store, check: &pb.ReplicaCheck{GroupId: 2}}
		recountErr := r.checkPebbleEntries()
		if isDamage {
			require.NoError(t, errors.Join(err, recountErr))
			require.NotEmpty(t, damagedTables, errno)
			require.NotZero(t, r.check.DamagedCount, errno)
		} else {
			require.Empty(t, damagedTables)
			require.Zero(t, r.check.DamagedCount)
			require.ErrorIs(t, err, errno)
			require.ErrorIs(t, recountErr, errno)
		}
	}
}

func TestExpirySearchPassesDamagedEntry(t *testing.T) {
	n, copies := startNodeWithCopies(t)
	n.damageEntries(copies[3], copies[9])
	expiry, err := n.store.FindExpired(2, n.logs[2].GetBase(), n.logs[2].GetLast(), 1, 2)
	require.NoError(t, err)
	require.Equal(t, Expiry{Position: copies[8].Position, NeedsTimeMark: true}, expiry)
}
