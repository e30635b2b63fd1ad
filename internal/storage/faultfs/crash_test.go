package faultfs_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func makeBlocks(letters string) string {
	var text strings.Builder
	for _, letter := range letters {
		text.WriteString(strings.Repeat(string(letter), blockBytes))
	}
	return text.String()
}

// Each scenario lists every state that power loss may leave, and all must occur.
var crashScenarios = []struct {
	name     string
	run      func(d disk)
	expected []tree
}{
	{"synced file and directory", func(d disk) { d.writeDurableFile("a", "1") }, []tree{{"a": "1"}}},
	{"file sync does not cover the entry", func(d disk) { d.writeSyncedFile("a", "1") }, []tree{{}, {"a": "1"}}},
	{"SyncTo and Preallocate give no durability", func(d disk) {
		file := d.writeDurableFile("a", "")
		require.NoError(d.t, file.Preallocate(0, blockBytes))
		d.writeText(file, "1")
		fullSync, err := file.SyncTo(1)
		require.NoError(d.t, err)
		require.False(d.t, fullSync)
	}, []tree{{"a": ""}, {"a": "\x00"}, {"a": "1"}}},
	{"unlinks are independent", func(d disk) {
		d.writeDurableFile("a", "1")
		d.writeDurableFile("b", "2")
		require.NoError(d.t, d.Remove(d.getPath("a")))
		require.NoError(d.t, d.Remove(d.getPath("b")))
	}, []tree{{}, {"a": "1"}, {"b": "2"}, {"a": "1", "b": "2"}}},
	{"unlink survives without an earlier write", func(d disk) {
		d.writeDurableFile("side", "1")
		d.writeText(d.writeDurableFile("log", ""), "\x00")
		require.NoError(d.t, d.Remove(d.getPath("side")))
	}, []tree{{"log": ""}, {"log": "\x00"}, {"log": "", "side": "1"}, {"log": "\x00", "side": "1"}}},
	{"contents of unlinked files are independent", func(d disk) {
		d.writeText(d.writeDurableFile("a", ""), "\x00")
		d.writeText(d.writeDurableFile("b", ""), "\x00")
		require.NoError(d.t, d.Remove(d.getPath("a")))
		require.NoError(d.t, d.Remove(d.getPath("b")))
	}, []tree{
		{}, {"a": ""}, {"a": "\x00"}, {"b": ""}, {"b": "\x00"},
		{"a": "", "b": ""}, {"a": "", "b": "\x00"}, {"a": "\x00", "b": ""}, {"a": "\x00", "b": "\x00"},
	}},
	{"rename is atomic", func(d disk) {
		d.writeDurableFile("a", "new")
		d.writeDurableFile("b", "old")
		require.NoError(d.t, d.Rename(d.getPath("a"), d.getPath("b")))
	}, []tree{{"a": "new", "b": "old"}, {"b": "new"}}},
	{"link and unlink are independent", func(d disk) {
		d.writeDurableFile("a", "1")
		require.NoError(d.t, d.Link(d.getPath("a"), d.getPath("b")))
		require.NoError(d.t, d.Remove(d.getPath("a")))
	}, []tree{{}, {"a": "1"}, {"b": "1"}, {"a": "1", "b": "1"}}},
	{"hard links share their content", func(d disk) {
		file := d.writeDurableFile("a", "")
		require.NoError(d.t, d.Link(d.getPath("a"), d.getPath("b")))
		require.NoError(d.t, d.syncDirectory(""))
		d.writeText(file, "1")
	}, []tree{{"a": "", "b": ""}, {"a": "\x00", "b": "\x00"}, {"a": "1", "b": "1"}}},
	{"create over a file", func(d disk) {
		d.writeDurableFile("a", "old")
		d.writeSyncedFile("a", "new")
	}, []tree{{"a": "old"}, {"a": "new"}}},
	{"unsynced mkdir loses synced children", func(d disk) {
		require.NoError(d.t, d.MkdirAll(d.getPath("x"), 0o755))
		d.writeDurableFile("x/a", "1")
	}, []tree{{}, {"x/": "", "x/a": "1"}}},
	{"directory rename", func(d disk) {
		require.NoError(d.t, d.MkdirAll(d.getPath("x"), 0o755))
		require.NoError(d.t, d.syncDirectory(""))
		d.writeDurableFile("x/a", "1")
		require.NoError(d.t, d.Rename(d.getPath("x"), d.getPath("y")))
	}, []tree{{"x/": "", "x/a": "1"}, {"y/": "", "y/a": "1"}}},
	{"recursive removal", func(d disk) {
		require.NoError(d.t, d.MkdirAll(d.getPath("x"), 0o755))
		require.NoError(d.t, d.syncDirectory(""))
		d.writeDurableFile("x/a", "1")
		require.NoError(d.t, d.RemoveAll(d.getPath("x")))
	}, []tree{{}, {"x/": ""}, {"x/": "", "x/a": "1"}}},
	{"reused file exposes old blocks", func(d disk) {
		d.writeDurableFile("a", makeBlocks("oo"))
		file, err := d.ReuseForWrite(d.getPath("a"), d.getPath("b"), vfs.WriteCategoryUnspecified)
		require.NoError(d.t, err)
		require.NoError(d.t, d.syncDirectory(""))
		d.writeText(file, makeBlocks("nn"))
		require.NoError(d.t, file.Close())
	}, []tree{{"b": makeBlocks("oo")}, {"b": makeBlocks("no")}, {"b": makeBlocks("on")}, {"b": makeBlocks("nn")}}},
	{"failed sync loses appended bytes permanently", func(d disk) {
		file := d.writeDurableFile("a", "1")
		d.writeText(file, "2")
		d.failOnce(faultfs.OperationSync)
		require.ErrorIs(d.t, file.Sync(), syscall.EIO)
		d.writeText(file, "3")
		require.NoError(d.t, file.Sync())
		require.Equal(d.t, tree{"a": "123"}, readTree(d.t, d, d.root))
	}, []tree{{"a": "1\x003"}}},
	{"failed sync loses overwritten bytes until they are written again", func(d disk) {
		file := d.writeDurableFile("a", "old")
		_, err := file.WriteAt([]byte("NEW"), 0)
		require.NoError(d.t, err)
		d.failOnce(faultfs.OperationSync)
		require.ErrorIs(d.t, file.Sync(), syscall.EIO)
		_, err = file.WriteAt([]byte("x"), 1)
		require.NoError(d.t, err)
		require.NoError(d.t, file.Sync())
	}, []tree{{"a": "oxd"}}},
	{"retried directory sync proves nothing", func(d disk) {
		d.writeSyncedFile("a", "1")
		d.failOnce(faultfs.OperationSyncDirectory)
		require.ErrorIs(d.t, d.syncDirectory(""), syscall.EIO)
		d.writeDurableFile("b", "2")
	}, []tree{{"b": "2"}, {"a": "1", "b": "2"}}},
}

func TestPowerLossProducesExactlyThePossibleStates(t *testing.T) {
	for baseName, newDisk := range map[string]func(*testing.T, uint64) disk{"memory": newMemoryDisk, "real": newRealDisk} {
		for _, scenario := range crashScenarios {
			t.Run(baseName+"/"+scenario.name, func(t *testing.T) {
				t.Parallel()
				seen := map[string]bool{}
				for seed := range uint64(64) {
					d := newDisk(t, seed)
					scenario.run(d)
					actual := d.readAfterPowerLoss()
					require.Contains(t, scenario.expected, actual, "seed %d", seed)
					seen[fmt.Sprint(actual)] = true
				}
				require.Len(t, seen, len(scenario.expected))
			})
		}
	}
}

func TestAppendedBlocksAndLengthSurviveIndependently(t *testing.T) {
	d := newMemoryDisk(t, 1)
	d.writeText(d.writeDurableFile("a", makeBlocks("s")), makeBlocks("12"))
	seen := map[string]bool{}
	hasPartialBlock := false
	for seed := range uint64(200) {
		image, err := d.CrashImage(seed)
		require.NoError(t, err)
		text := readTree(t, image, d.root)["a"]
		require.True(t, strings.HasPrefix(text, makeBlocks("s")), "seed %d", seed)
		seen[text] = true
		hasPartialBlock = hasPartialBlock || len(text)%blockBytes != 0
	}
	for _, letters := range []string{"s", "s12", "s\x002", "s1\x00", "s\x00\x00"} {
		require.True(t, seen[makeBlocks(letters)], "no image has blocks %q", letters)
	}
	require.True(t, hasPartialBlock)
	require.Equal(t, tree{"a": makeBlocks("s12")}, readTree(t, d, d.root))
}

// runRandomOperations ignores errors: a name that does not exist fails on every base alike.
func runRandomOperations(d disk, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	chooseDirectory := func() string { return []string{"", "x", "y"}[random.IntN(3)] }
	chooseFile := func() string { return d.getPath(chooseDirectory() + "/" + string(rune('a'+random.IntN(3)))) }
	for step := range 60 {
		switch random.IntN(12) {
		case 0:
			_ = d.MkdirAll(d.getPath(chooseDirectory()), 0o755)
		case 1:
			_ = d.Link(chooseFile(), chooseFile())
		case 2, 3:
			_ = d.Rename(chooseFile(), chooseFile())
		case 4:
			_ = d.Remove(chooseFile())
		case 5:
			if directory, err := d.OpenDir(d.getPath(chooseDirectory())); err == nil {
				require.NoError(d.t, directory.Sync())
				require.NoError(d.t, directory.Close())
			}
		case 6:
			require.NoError(d.t, d.RemoveAll(d.getPath("y")))
			_ = d.Rename(d.getPath("x"), d.getPath("y"))
		default:
			if file, err := d.OpenReadWrite(chooseFile(), vfs.WriteCategoryUnspecified); err == nil {
				data := strings.Repeat(string(rune('A'+step)), 1+random.IntN(2*blockBytes))
				_, err := file.WriteAt([]byte(data), random.Int64N(2*blockBytes))
				require.NoError(d.t, err)
				if random.IntN(2) == 0 {
					require.NoError(d.t, file.Sync())
				}
				require.NoError(d.t, file.Close())
			}
		}
	}
}

// CrashImage copies and PowerLoss rewrites in place, so each checks the other.
func TestSameSeedGivesSameImageOnEveryBase(t *testing.T) {
	for seed := range uint64(200) {
		memory, real := newMemoryDisk(t, seed), newRealDisk(t, seed)
		runRandomOperations(memory, seed)
		runRandomOperations(real, seed)
		require.Equal(t, readTree(t, memory, memory.root), readTree(t, real, real.root), "the layer added files; seed %d", seed)
		image, err := memory.CrashImage(0)
		require.NoError(t, err)
		expected := readTree(t, image, memory.root)
		require.Equal(t, expected, memory.readAfterPowerLoss(), "seed %d", seed)
		require.Equal(t, expected, real.readAfterPowerLoss(), "seed %d", seed)
	}
}

func TestOldUnlinksBecomeDurable(t *testing.T) {
	const fileCount = 1000
	d := newMemoryDisk(t, 1)
	for i := range fileCount {
		d.writeDurableFile(fmt.Sprint(i), "1")
	}
	for i := range fileCount {
		require.NoError(t, d.Remove(d.getPath(fmt.Sprint(i))))
	}
	maxRestoredCount := 0
	for seed := range uint64(20) {
		image, err := d.CrashImage(seed)
		require.NoError(t, err)
		maxRestoredCount = max(maxRestoredCount, len(readTree(t, image, d.root)))
	}
	require.Positive(t, maxRestoredCount)
	require.LessOrEqual(t, maxRestoredCount, 256)
}

func TestPowerLossFailsLaterOperationsAndReleasesLocks(t *testing.T) {
	d := newMemoryDisk(t, 1)
	file := d.writeDurableFile("a", "1")
	lock, err := d.Lock(d.getPath("LOCK"))
	require.NoError(t, err)
	d.CutPowerAfter(1)
	d.writeText(file, "2")
	require.ErrorIs(t, file.Sync(), faultfs.ErrPowerLoss)
	require.True(t, d.HasLostPower())

	_, err = file.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, faultfs.ErrPowerLoss)
	_, err = d.List(d.root)
	require.ErrorIs(t, err, faultfs.ErrPowerLoss)
	require.ErrorIs(t, d.Remove(d.getPath("a")), faultfs.ErrPowerLoss)

	restarted := faultfs.New(d.Unwrap(), 2)
	_, err = restarted.Lock(d.getPath("LOCK"))
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	_, err = restarted.Lock(d.getPath("LOCK"))
	require.Error(t, err, "closing the old lock released the new one")
}
