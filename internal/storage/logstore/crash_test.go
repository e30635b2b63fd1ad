package logstore

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// crashImage is a disk after power loss, with the states that each group may be in.
type crashImage struct {
	fs            *vfs.MemFS
	description   string
	candidates    map[uint64][]modelLog
	hasSideVolume bool
}

// crashRecorder collects the distinct crash images of a node.
type crashRecorder struct {
	node *testNode

	mutex           sync.Mutex
	crashPointCount int
	seed            uint64
	seen            map[uint64]bool
	unchecked       []crashImage
}

func newCrashRecorder(node *testNode) *crashRecorder {
	return &crashRecorder{node: node, seen: map[uint64]bool{}}
}

// recordImages may run on any goroutine.
func (r *crashRecorder) recordImages(crashPoint string, imageCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// No write is queued or acknowledged while the images are built.
	r.node.mutex.Lock()
	defer r.node.mutex.Unlock()
	r.crashPointCount++
	candidates := maps.Clone(r.node.candidates)
	// An image that was seen before must be checked again once more is acknowledged.
	var acknowledged strings.Builder
	for _, groupID := range slices.Sorted(maps.Keys(candidates)) {
		fmt.Fprint(&acknowledged, candidates[groupID][0].getView())
	}
	for range imageCount {
		r.seed++
		image, err := r.node.fs.CrashImage(r.seed)
		hasher := xxh3.New()
		_, _ = hasher.WriteString(acknowledged.String())
		if !assert.NoError(r.node.t, err) || !assert.NoError(r.node.t, hashTree(hasher, image, "/")) {
			return
		}
		if !r.seen[hasher.Sum64()] {
			r.seen[hasher.Sum64()] = true
			r.unchecked = append(r.unchecked, crashImage{image, fmt.Sprintf("seed %d, %s", r.seed, crashPoint), candidates, r.node.hasSideVolume})
		}
	}
}

// hashTree ignores the ballast, whose content is never read.
func hashTree(hasher *xxh3.Hasher, fs *vfs.MemFS, path string) error {
	info, err := fs.Stat(path)
	if err != nil || info.Name() == "ballast" {
		return err
	}
	_, _ = hasher.WriteString(path)
	if !info.IsDir() {
		data, err := fs.UnsafeGetFileDataBuffer(path)
		_, _ = hasher.Write(data)
		return err
	}
	names, err := fs.List(path)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err := hashTree(hasher, fs, fs.PathJoin(path, name)); err != nil {
			return err
		}
	}
	return err
}

func (r *crashRecorder) checkImages() {
	r.mutex.Lock()
	images := r.unchecked
	r.unchecked = nil
	r.mutex.Unlock()
	for _, image := range images {
		checkCrashImage(r.node.t, image)
	}
}

// requireCrashSafe checks the images that power loss could leave right now.
func (n *testNode) requireCrashSafe() {
	recorder := newCrashRecorder(n)
	recorder.recordImages("now", 8**imagesPerCrashPoint)
	recorder.checkImages()
}

// checkCrashImage checks the image as the crash left it, after recovery, and after a second truncation.
func checkCrashImage(t *testing.T, image crashImage) {
	step := "before recovery"
	defer func() {
		if step != "" {
			t.Logf("crash image (%s) failed %s", image.description, step)
		}
	}()
	n := newTestNode(t, image.fs, 1)
	n.hasSideVolume = image.hasSideVolume
	if len(image.candidates) > 0 {
		n.models = matchUnrepairedImage(t, image)
	}

	step = "after recovery"
	contents := n.open()
	defer n.close()
	require.Zero(t, n.files.GetStats().PendingUnlinkCount, "recovery returned before it removed the orphans")
	for groupID, model := range n.models {
		require.Equal(t, model.tombstone, contents.Tombstones[groupID])
	}
	n.requireConsistent()

	step = "after a compaction"
	n.runCommand("compact")
	n.requireConsistent()

	step = "after a second truncation"
	for groupID, model := range n.models {
		if model.exists {
			n.runCommand(fmt.Sprintf("truncate g%d before=%d", groupID, model.getNextOffset(model.getLastIndex())))
			require.Zero(t, n.logs[groupID].GetSize())
		}
	}
	n.runScript("commit\ncompact")
	n.requireConsistent()
	require.Empty(t, n.listSideFiles())
	require.Zero(t, n.store.segments.GetSizeBytes(), "segments without entries")
	step = ""
}

// matchUnrepairedImage opens the image read-only, requires each group to equal one of
// its candidates and to have all its side files, and returns the matching candidates.
func matchUnrepairedImage(t *testing.T, image crashImage) map[uint64]*modelLog {
	store, err := Open(Config{
		FS: image.fs, Directory: dataDirectory, ReadOnly: true, MaxDiskBytes: testDiskBytes, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer store.Close()
	tombstones := map[uint64]uint64{}
	require.NoError(t, scanUint64s(store.reader, prefixTombstone, 1, func(groupID uint64, values []uint64) { tombstones[groupID] = values[0] }))
	models := map[uint64]*modelLog{}
	for groupID, candidates := range image.candidates {
		view, err := store.segments.OpenView(groupID, 0)
		require.NoError(t, err)
		log, err := store.loadOneLog(store.reader, &view)
		view.Close()
		require.NoError(t, err)
		actual := readLogView(t, log, tombstones[groupID])
		// Equal views can differ in the applied index. The latest is valid for all of them.
		for _, candidate := range candidates {
			if candidate.getView() == actual {
				models[groupID] = new(candidate.clone())
			}
		}
		require.NotNil(t, models[groupID], "group %d is %+v, but acknowledged %+v", groupID, actual, candidates[0].getView())
		if log != nil {
			requireExactRecount(t, store, image.fs, groupID, actual.size)
		}
	}
	return models
}

const logWithImports = `
	open
	create g2
	create g3
	append g2 index=2 term=2 - @a 10,20,30 @b @c
	append g3 index=2 term=2 @a 40
	key g2 id=1 offset=0
	commit`

var crashScenarios = []struct{ name, setup, script string }{
	{"first start and first import", "", `
		open
		create g2
		append g2 index=2 term=2 @a
		commit`},
	{"append", logWithImports, `
		vote g2 term=3
		append g2 index=7 term=3 - 3000,6000
		commit
		append g2 index=9 term=3 @d 5 @e
		append g3 index=4 term=2 @d
		commit`},
	{"overwrite through four terms", logWithImports, `
		append g2 index=5 term=3 @d @e
		commit
		append g2 index=5 term=4 7
		commit
		append g2 index=5 term=5 @f
		commit`},
	{"overwrite of several terms at once", logWithImports, `
		append g2 index=7 term=3 @d
		append g2 index=8 term=4 @e
		commit
		append g2 index=3 term=5 -
		commit`},
	{"same index and term returns after its unlink", logWithImports, `
		append g2 index=5 term=3 @d
		commit
		append g2 index=5 term=2 @b @c
		commit`},
	{"same index and term returns within one batch", logWithImports, `
		append g2 index=5 term=3 @d
		append g2 index=5 term=2 @b
		append g2 index=5 term=3 @d
		append g2 index=5 term=2 @b @c
		commit`},
	{"same index and term returns while pinned", logWithImports, `
		pin g2 @b
		append g2 index=5 term=3 -
		commit
		append g2 index=5 term=2 @b
		commit
		unpin`},
	{"payload moves to another index", logWithImports, `
		append g2 index=5 term=3 - @b @a
		commit
		truncate g2 before=1
		commit`},
	{"truncation", logWithImports, `
		truncate g2 before=2
		commit
		truncate g2 before=5
		truncate g3 before=2
		commit
		append g2 index=7 term=2 @d
		truncate g2 before=7
		commit`},
	{"snapshot", logWithImports, `
		snapshot g2 index=4 term=3
		commit
		append g3 index=4 term=2 @d
		snapshot g3 index=20 term=3
		append g3 index=21 term=3 @a
		commit`},
	{"replica removal", logWithImports, `
		remove g2
		commit
		remove g3
		create g3
		append g3 index=2 term=2 @a
		commit`},
	{"recovery", logWithImports + `
		pin g2 @a
		truncate g2 before=1
		commit
		link g2 index=7 term=2 @d
		pin g3 @e
		kill`, `
		open
		append g2 index=7 term=2 @d
		commit
		close`},
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, scenario := range crashScenarios {
		runOnEachLayout(t, scenario.name, func(t *testing.T, hasSideVolume bool) {
			newCrashTestNode(t, hasSideVolume).enumerateCrashPoints(scenario.setup, scenario.script)
		})
	}
}

// runOnEachLayout runs test as two parallel subtests: on a node with one volume, and on a node with a side volume.
func runOnEachLayout(t *testing.T, name string, test func(t *testing.T, hasSideVolume bool)) {
	for suffix, hasSideVolume := range map[string]bool{"": false, " on two volumes": true} {
		t.Run(name+suffix, func(t *testing.T) {
			t.Parallel()
			test(t, hasSideVolume)
		})
	}
}

// newCrashTestNode returns a node that is not open yet. With a side volume it records fewer images at each crash point, which bounds the test's time.
func newCrashTestNode(t *testing.T, hasSideVolume bool) *testNode {
	n := newTestNode(t, vfs.NewMem(), 1)
	if n.hasSideVolume = hasSideVolume; hasSideVolume {
		n.crashImageCount = *imagesPerCrashPoint
	}
	return n
}

// enumerateCrashPoints checks crash images before each operation of script.
func (n *testNode) enumerateCrashPoints(setup, script string) {
	defer n.close()
	n.runScript(setup)
	recorder, imageCount := newCrashRecorder(n), cmp.Or(n.crashImageCount, 4**imagesPerCrashPoint)
	n.fs.SetObserver(func(event faultfs.Event) { recorder.recordImages("before "+event.String(), imageCount) })
	defer n.fs.SetObserver(nil)
	for line := range strings.Lines(script) {
		n.runCommand(line)
		recorder.recordImages("after "+strings.TrimSpace(line), imageCount)
		recorder.checkImages()
	}
	if n.store != nil {
		n.requireConsistent()
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	n.t.Logf("%d distinct images at %d crash points", len(recorder.seen), recorder.crashPointCount)
}
