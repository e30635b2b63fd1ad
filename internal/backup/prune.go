package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/localfile"
)

// PrunePolicy selects the generations to remove: either Generation,
// or those that neither KeepLast nor KeepWithin keeps. The latest complete
// generation and the files of format 1 always stay.
type PrunePolicy struct {
	Generation *uint64
	// KeepLast keeps this many complete generations, and the partial ones after the oldest of them.
	KeepLast int
	// KeepWithin keeps the generations that started within this time of the
	// latest complete one, so that backups that stopped do not age out. If that
	// one is stamped in the future, the present time takes its place (I9).
	KeepWithin time.Duration
	// AcceptReplaced also removes the unconfirmed copies of those generations.
	AcceptReplaced bool
	DryRun         bool
}

// PruneResult describes what Prune removed, or would remove.
type PruneResult struct {
	Generations []uint64 `json:"removed_generations"`
	FileCount   int      `json:"removed_file_count"`
	SizeBytes   uint64   `json:"removed_bytes"`
	// UnconfirmedGenerations holds the selected generations that stay, with only their unconfirmed copies.
	UnconfirmedGenerations []uint64 `json:"unconfirmed_generations,omitempty"`
}

func (p PrunePolicy) validate() error {
	hasRule := p.KeepLast != 0 || p.KeepWithin != 0
	switch {
	case p.KeepLast < 0 || p.KeepWithin < 0:
		return fmt.Errorf("--keep-last is %d and --keep-within is %v, expected neither to be negative", p.KeepLast, p.KeepWithin)
	case hasRule == (p.Generation != nil):
		return errors.New("expected either --generation, or a positive --keep-last or --keep-within")
	}
	return nil
}

// Prune removes generations, and then every data file that no remaining one
// needs. It fails while another command uses the directory. After an
// interruption each generation is whole or gone, and the next call removes the rest.
func (d *Directory) Prune(ctx context.Context, policy PrunePolicy) (PruneResult, error) {
	if err := policy.validate(); err != nil {
		return PruneResult{}, err
	}
	if _, err := d.fs.Stat(d.joinPath(generationsDirectory)); err != nil {
		return PruneResult{}, fmt.Errorf("%s has no generation to prune: %w", d.path, err)
	}
	for _, name := range []string{writeLockName, readLockName} {
		lock, err := d.lockExclusively(name)
		if err != nil {
			return PruneResult{}, err
		}
		defer lock.Close()
	}
	p := &pruner{Directory: d, policy: policy, references: map[uint64]*references{}, result: PruneResult{Generations: []uint64{}}}
	p.unconfirmed, p.predecessors = map[string][]*backuppb.GroupCopy{}, map[string][]*backuppb.GroupCopy{}
	if err := p.listDataDirectories(); err != nil {
		return PruneResult{}, err
	}
	if err := p.planRemovals(); err != nil {
		return PruneResult{}, err
	}
	if err := p.checkRestorability(ctx); err != nil {
		return PruneResult{}, err
	}
	if err := p.removeGenerationFiles(); err != nil {
		return p.result, err
	}
	err := p.removeDataFiles(ctx)
	return p.result, err
}

type pruner struct {
	*Directory
	policy PrunePolicy
	// references holds, by the group ID of each data directory, what the remaining generations need of it.
	references map[uint64]*references
	// kept holds the generations that stay, the latest first, and removed the latest readable one that goes.
	kept    []*backuppb.Generation
	removed *backuppb.Generation
	// reduced holds the reduced generation files that are to replace their generations.
	reduced []*backuppb.Generation
	// unconfirmed holds the unconfirmed copies that stay, and predecessors, by group name, their earlier copies that go.
	unconfirmed  map[string][]*backuppb.GroupCopy
	predecessors map[string][]*backuppb.GroupCopy
	result       PruneResult
}

type references struct {
	fileNames map[string]bool
	// offsetRanges holds the [first, next) of each copy. Payloads are named by offset, so no segment needs reading.
	offsetRanges map[[2]uint64]bool
}

func (p *pruner) listDataDirectories() error {
	names, err := p.listOptionalDirectory(p.joinPath(dataDirectory))
	for _, name := range names {
		if groupID, err := strconv.ParseUint(name, 10, 64); err == nil && name == strconv.FormatUint(groupID, 10) {
			p.references[groupID] = &references{fileNames: map[string]bool{}, offsetRanges: map[[2]uint64]bool{}}
		}
	}
	return err
}

// planRemovals fails if a generation that stays cannot be read, since its references are then unknown.
func (p *pruner) planRemovals() error {
	numbers, err := p.listGenerationNumbers()
	if err != nil {
		return err
	}
	if number := p.policy.Generation; number != nil {
		if *number == format1Generation {
			return fmt.Errorf("generation 0 is a backup of format 1, which only the removal of its directories %s removes", p.joinPath("GROUP"))
		}
		if err := p.checkGenerationExists(numbers, *number); err != nil {
			return err
		}
	}
	var latestComplete *backuppb.Generation
	completeCount, referenceUnixMs := 0, time.Now().UnixMilli()
	for _, number := range slices.Backward(numbers) {
		if number == format1Generation {
			break
		}
		generation, err := p.readGeneration(number)
		isRemoved := p.policy.Generation != nil && *p.policy.Generation == number
		if p.policy.Generation == nil && completeCount >= max(p.policy.KeepLast, 1) {
			isRemoved = p.policy.KeepWithin == 0 || (err == nil && referenceUnixMs-generation.TimeUnixMs > p.policy.KeepWithin.Milliseconds())
		}
		if isComplete(generation) {
			if completeCount++; completeCount == 1 {
				latestComplete, referenceUnixMs = generation, min(referenceUnixMs, generation.TimeUnixMs)
			}
		}
		switch {
		case isRemoved && err == nil && generation == latestComplete:
			return fmt.Errorf("generation %d is the latest complete one, which is never removed", number)
		case isRemoved && err != nil && latestComplete == nil:
			return fmt.Errorf("generation %d may be the latest complete one, which is never removed; add a complete one with 'sidelog backup', or delete %s: %w", number, p.getGenerationFilePath(number), err)
		case isRemoved:
			if err := p.planRemoval(number, generation); err != nil {
				return err
			}
		case err != nil:
			return fmt.Errorf("nothing was removed, because the files that generation %d needs are unknown; remove it with --generation, or delete its file: %w", number, err)
		case isReduced(generation):
			p.keepReduced(generation)
		default:
			p.kept = append(p.kept, generation)
			p.addReferences(generation)
			if reduced, err := p.findUnconfirmedCopies(number, generation); reduced != nil || err != nil {
				p.keepReduced(cmp.Or(reduced, generation))
			}
		}
	}
	slices.Sort(p.result.Generations)
	slices.Sort(p.result.UnconfirmedGenerations)
	return nil
}

// planRemoval removes all of a generation but its unconfirmed copies. generation is nil if its file cannot be read.
func (p *pruner) planRemoval(number uint64, generation *backuppb.Generation) (err error) {
	var reduced *backuppb.Generation
	if !p.policy.AcceptReplaced {
		if reduced, err = p.findUnconfirmedCopies(number, generation); err != nil && generation != nil && !errors.Is(err, errUnreadableGenerationFile) {
			reduced = generation // Any of its copies may be unconfirmed.
		} else if err != nil {
			return fmt.Errorf("nothing was removed, because the unconfirmed copies of generation %d are unknown; --accept-replaced removes them: %w", number, err)
		}
	}
	p.removed = cmp.Or(p.removed, generation)
	for _, saved := range generation.GetGroups() {
		if name := saved.Status.GetGroup(); p.unconfirmed[name] != nil && findCopy(reduced, name) == nil && saved.Generation != format1Generation {
			p.predecessors[name] = append(p.predecessors[name], saved)
		}
	}
	if reduced == nil {
		p.result.Generations = append(p.result.Generations, number)
		return nil
	}
	if !isReduced(generation) && reduced != generation {
		p.reduced, generation = append(p.reduced, reduced), reduced
	}
	p.keepReduced(generation)
	p.result.UnconfirmedGenerations = append(p.result.UnconfirmedGenerations, number)
	return nil
}

func (p *pruner) keepReduced(generation *backuppb.Generation) {
	p.addReferences(generation)
	for _, saved := range generation.Groups {
		name := saved.Status.GetGroup()
		p.unconfirmed[name] = append(p.unconfirmed[name], saved)
	}
}

func (p *pruner) addReferences(generation *backuppb.Generation) {
	for _, saved := range generation.Groups {
		if packs := p.references[packGroupID]; packs != nil {
			for _, packed := range saved.PackedFiles {
				packs.fileNames[formatPackName(packed.PackId)] = true
			}
		}
		needed := p.references[saved.Status.GetGroupId()]
		if needed == nil || saved.Generation == format1Generation {
			continue
		}
		needed.offsetRanges[[2]uint64{saved.Status.GetFirstOffset(), saved.Status.GetNextOffset()}] = true
		addFile := func(digest []byte, suffix string) {
			if findPackedFile(saved, digest) == nil {
				needed.fileNames[formatDataFileName(digest, suffix)] = true
			}
		}
		for _, segment := range saved.Segments {
			addFile(segment.Digest, segmentSuffix)
		}
		for _, digest := range saved.KeyFiles {
			addFile(digest, keyFileSuffix)
		}
	}
}

// removeGenerationFiles always syncs: an interrupted call may have removed generation files that a power loss would bring back (I2).
func (p *pruner) removeGenerationFiles() error {
	for _, number := range p.result.Generations {
		if err := p.removeFile(p.getReducedFilePath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := p.removeFile(p.getGenerationFilePath(number)); err != nil {
			return err
		}
	}
	for _, generation := range p.reduced {
		if err := p.reduceGeneration(generation); err != nil {
			return err
		}
	}
	directory := p.joinPath(generationsDirectory)
	if err := p.removeUnneededFiles(directory, &references{}); err != nil {
		return err
	}
	return p.syncDirectory(directory)
}

// reduceGeneration keeps the reduced generation file, which later calls of Prune read.
func (p *pruner) reduceGeneration(reduced *backuppb.Generation) error {
	if p.policy.DryRun {
		return nil
	}
	// A hard link needs no free block.
	path := p.joinPath(generationsDirectory, fmt.Sprint(localfile.PartialPrefix, reduced.Number))
	if p.fs.Link(p.getReducedFilePath(reduced.Number), path) != nil {
		return p.writeGeneration(reduced)
	}
	return p.fs.Rename(path, p.getGenerationFilePath(reduced.Number))
}

func (p *pruner) removeDataFiles(ctx context.Context) error {
	for _, groupID := range slices.Sorted(maps.Keys(p.references)) {
		path, needed := p.getDataPath(groupID), p.references[groupID]
		if err := errors.Join(context.Cause(ctx), p.removeUnneededFiles(path, needed)); err != nil {
			return err
		}
		if !p.policy.DryRun {
			_ = p.fs.Remove(path) // It fails unless the directory is empty.
		}
	}
	return nil
}

func (p *pruner) removeUnneededFiles(directory string, needed *references) error {
	names, err := p.fs.List(directory)
	for _, name := range names {
		if err == nil && needed.isUnneeded(name) {
			err = p.removeFile(filepath.Join(directory, name))
		}
	}
	return err
}

var dataFileNamePattern = regexp.MustCompile(`^([0-9a-f]{32}(\.records|\.keys)|[0-9a-f]{16}\.pack)$`)

// isUnneeded is false for any name that Save does not create.
func (r *references) isUnneeded(name string) bool {
	if match := payloadNamePattern.FindStringSubmatch(name); match != nil {
		offset, _ := strconv.ParseUint(match[1], 10, 64) // The pattern bounds it.
		return !r.containsOffset(offset)
	}
	if dataFileNamePattern.MatchString(name) {
		return !r.fileNames[name]
	}
	return strings.HasPrefix(name, localfile.PartialPrefix)
}

func (r *references) containsOffset(offset uint64) bool {
	for offsetRange := range r.offsetRanges {
		if offsetRange[0] <= offset && offset < offsetRange[1] {
			return true
		}
	}
	return false
}

func (p *pruner) removeFile(path string) error {
	info, err := p.fs.Stat(path)
	if err == nil && !p.policy.DryRun {
		err = p.fs.Remove(path)
	}
	if err == nil {
		p.result.FileCount++
		p.result.SizeBytes += uint64(info.Size())
	}
	return err
}
