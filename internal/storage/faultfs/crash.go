package faultfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// crashPlan is one possible state of the disk after power loss, as a difference
// from the base's current state.
type crashPlan struct {
	assignments []assignment
	files       []*inode
	outcomes    map[*inode]outcome
}

// planCrash requires exclusive access to fs.
func (fs *FS) planCrash(seed uint64) crashPlan {
	random := rand.New(rand.NewPCG(fs.seed, seed))
	plan := crashPlan{assignments: fs.chooseEntries(random), outcomes: map[*inode]outcome{}}
	plan.files = slices.SortedFunc(maps.Keys(fs.dirty), func(a, b *inode) int { return cmp.Compare(a.id, b.id) })
	// Each base name has its own generator, so a background write to one file changes no other name's outcome.
	// Files that share a name, as all unlinked ones do, draw from it in sequence, and so stay independent.
	generators := map[string]*rand.Rand{}
	for _, node := range plan.files {
		name, _ := fs.findPath(node)
		if name = path.Base(name); generators[name] == nil {
			generators[name] = rand.New(rand.NewPCG(fs.seed, xxh3.HashStringSeed(name, seed)))
		}
		plan.outcomes[node] = node.content.chooseOutcome(generators[name])
	}
	return plan
}

// chooseEntries replays a random subset of the unsynced changes, and returns the
// entries whose result differs from the present.
func (fs *FS) chooseEntries(random *rand.Rand) []assignment {
	keepProbability := chooseKeepProbability(random)
	kept := map[*change]bool{}
	indexes := map[entry]int{}
	var assignments []assignment
	for _, e := range fs.edits {
		if _, seen := indexes[e.entry]; !seen {
			indexes[e.entry] = len(assignments)
			assignments = append(assignments, assignment{e.entry, e.before})
		}
		if _, decided := kept[e.change]; !decided {
			kept[e.change] = e.change.durable || random.Float64() < keepProbability
		}
		if kept[e.change] {
			assignments[indexes[e.entry]].node = e.after
		}
	}
	return slices.DeleteFunc(assignments, func(a assignment) bool {
		return a.entry.directory.children[a.entry.name] == a.node
	})
}

// CrashImage returns a new in-memory file system that holds one possible result
// of losing power now, chosen by seed. It leaves fs running and unchanged, and
// requires an in-memory base.
func (fs *FS) CrashImage(seed uint64) (*vfs.MemFS, error) {
	if !fs.inMemory {
		return nil, errors.New("build crash image: the base file system is not in memory")
	}
	fs.power.Lock()
	defer fs.power.Unlock()
	if fs.HasLostPower() {
		return nil, ErrPowerLoss
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	builder := imageBuilder{fs: fs, plan: fs.planCrash(seed), image: vfs.NewMem(), paths: map[*inode]string{}}
	if err := builder.addInode(fs.root, "/"); err != nil {
		return nil, fmt.Errorf("build crash image for seed %d: %w", seed, err)
	}
	return builder.image, nil
}

// imageBuilder copies the tree that a crashPlan describes.
type imageBuilder struct {
	fs    *FS
	plan  crashPlan
	image *vfs.MemFS
	paths map[*inode]string
}

func (b *imageBuilder) addInode(node *inode, name string) error {
	if firstName, copied := b.paths[node]; copied {
		if node.isDirectory() {
			return nil
		}
		return b.image.Link(firstName, name)
	}
	b.paths[node] = name
	if !node.isDirectory() {
		result, isDirty := b.plan.outcomes[node]
		if !isDirty {
			result.sizeBytes = math.MaxInt64
		}
		return b.fs.copyFile(node, b.image, name, result)
	}
	if err := b.image.MkdirAll(name, 0o755); err != nil {
		return err
	}
	children, err := b.listChildren(node)
	if err != nil {
		return err
	}
	for _, child := range slices.Sorted(maps.Keys(children)) {
		if err := b.addInode(children[child], path.Join(name, child)); err != nil {
			return err
		}
	}
	return nil
}

func (b *imageBuilder) listChildren(directory *inode) (map[string]*inode, error) {
	children := map[string]*inode{}
	if name, exists := b.fs.findPath(directory); exists {
		names, err := b.fs.base.List(name)
		if err != nil {
			return nil, err
		}
		for _, child := range slices.Sorted(slices.Values(names)) {
			children[child] = b.fs.loadInode(entry{directory, child})
		}
	}
	for _, a := range b.plan.assignments {
		if a.entry.directory == directory {
			children[a.entry.name] = a.node
		}
	}
	maps.DeleteFunc(children, func(_ string, node *inode) bool { return node == nil })
	return children, nil
}

// copyFile creates name in target with node's content, changed by result.
func (fs *FS) copyFile(node *inode, target vfs.FS, name string, result outcome) error {
	source := node.retainedHandle
	if source == nil {
		sourceName, exists := fs.findPath(node)
		if !exists {
			return fmt.Errorf("the content of %s was not retained", name)
		}
		var err error
		if source, err = fs.base.Open(sourceName); err != nil {
			return err
		}
		defer source.Close()
	}
	info, err := source.Stat()
	if err != nil {
		return err
	}
	copied, err := target.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sizeBytes := min(result.sizeBytes, info.Size())
	buffer := make([]byte, min(sizeBytes+1, 4<<20))
	_, err = io.CopyBuffer(struct{ io.Writer }{copied}, io.NewSectionReader(source, 0, sizeBytes), buffer)
	return errors.Join(err, result.writePatches(copied), copied.Close())
}
