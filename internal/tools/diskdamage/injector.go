// Package diskdamage flips bits and chooses unreadable blocks in the data
// directories of a cluster, for the checks of I13.
package diskdamage

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// Damage is one flipped bit or one unreadable block.
type Damage struct {
	faultfs.BadBlock
	Kind         Kind
	IsUnreadable bool
	entry        entryID
}

// GetLabel returns the method and the kind, such as "EIO in table".
func (d Damage) GetLabel() string {
	if d.IsUnreadable {
		return "EIO in " + string(d.Kind)
	}
	return "flip in " + string(d.Kind)
}

func (d Damage) String() string {
	description := fmt.Sprintf("%s at offset %d of %s", d.GetLabel(), d.Offset, d.Path)
	if d.entry != (entryID{}) {
		description += fmt.Sprintf(" (group %d, index %d, term %d)", d.entry.groupID, d.entry.index, d.entry.term)
	}
	return description
}

// ListBadBlocks returns the blocks that the caller must pass to the node's fault layer.
func ListBadBlocks(damages []Damage) (blocks []faultfs.BadBlock) {
	for _, damage := range damages {
		if damage.IsUnreadable {
			blocks = append(blocks, damage.BadBlock)
		}
	}
	return blocks
}

// Injector damages the disks of one cluster. It is not safe for concurrent use.
type Injector struct {
	// KeepsAllDisks lets ScopeRecords damage the first copy of any entry: a committed one then has a second.
	KeepsAllDisks bool

	scope Scope
	// damagedCopies holds the names of the disks. A repaired copy stays in it.
	damagedCopies map[entryID][]string
	// malformedPaths holds, by disk, the segments whose transactions can no longer be listed.
	malformedPaths      map[string][]string
	damagedTransactions map[string]transactionDamage
}

// Scope says which bytes an Injector may damage. Each of the first three includes its predecessor.
type Scope int

const (
	// ScopeRecords is damage that must cost no record and no store. Every entry keeps an
	// intact copy, and every store keeps what establishes its votes and the ends of its logs.
	ScopeRecords Scope = iota + 1
	// ScopeEveryCopy is ScopeRecords without the intact copy. It must cost no store and cause no wrong answer.
	ScopeEveryCopy
	// ScopeAllFiles is any damage. It may cost availability, and must cause no wrong answer.
	ScopeAllFiles
	// ScopeLastTransaction is the part of ScopeAllFiles that looks like a torn write: damage to the last transaction.
	ScopeLastTransaction
)

// NewInjector returns an Injector for undamaged disks.
func NewInjector(scope Scope) *Injector {
	return &Injector{scope: scope, damagedCopies: map[entryID][]string{}, malformedPaths: map[string][]string{}, damagedTransactions: map[string]transactionDamage{}}
}

// FindLastSequence returns the sequence of the last transaction on disk, for its CheckpointedSequence after the next checkpoint.
func (i *Injector) FindLastSequence(disk Disk) (uint64, error) {
	scanned, err := disk.scan(i.malformedPaths[disk.Name])
	return scanned.lastSequence, err
}

// Inject returns the damage of each disk. It draws a kind first, so that small files are hit as often as large ones.
func (i *Injector) Inject(random *rand.Rand, disks []Disk) (damages [][]Damage, err error) {
	scanned := make([]*scannedDisk, len(disks))
	for index, disk := range disks {
		if scanned[index], err = disk.scan(i.malformedPaths[disk.Name]); err != nil {
			return nil, fmt.Errorf("scan the disk of %s: %w", disk.Name, err)
		}
	}
	damages = make([][]Damage, len(disks))
	for _, index := range random.Perm(len(disks)) {
		target := scanned[index]
		candidates := i.listCandidates(target)
		for range min(len(candidates), 1) * target.DamageCount {
			regions := candidates[random.IntN(len(candidates))]
			// Every other draw takes one of the latest regions, whose entries may not be applied yet.
			count := []int{len(regions), min(len(regions), 4)}[random.IntN(2)]
			r := regions[len(regions)-1-random.IntN(count)]
			damage := Damage{faultfs.BadBlock{Path: r.path, Offset: r.start + random.Int64N(r.end-r.start)}, r.kind, random.IntN(3) == 0, r.entry}
			if !i.admitDamage(damage, target, scanned) {
				continue
			}
			if damages[index] = append(damages[index], damage); !damage.IsUnreadable {
				err = errors.Join(err, target.flipBit(damage, random.IntN(8)))
			}
		}
	}
	return damages, err
}

// listCandidates returns the regions of each kind, and those of the entries that are damaged on another disk.
func (i *Injector) listCandidates(target *scannedDisk) (candidates [][]*region) {
	const damagedElsewhere Kind = ""
	regions := map[Kind][]*region{}
	for _, r := range target.regions {
		if !i.isInScope(target, r) {
			continue
		}
		regions[r.kind] = append(regions[r.kind], r)
		if names := i.damagedCopies[r.entry]; len(names) > 0 && !slices.Contains(names, target.Name) {
			regions[damagedElsewhere] = append(regions[damagedElsewhere], r)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(regions)) {
		weight := 1
		if i.scope <= ScopeEveryCopy && (kind == KindRecord || kind == damagedElsewhere) {
			weight = 3
		}
		candidates = append(candidates, slices.Repeat([][]*region{regions[kind]}, weight)...)
	}
	return candidates
}

func (i *Injector) isInScope(target *scannedDisk, r *region) bool {
	switch {
	case i.scope == ScopeLastTransaction:
		return r.transaction != nil && r.transaction.Sequence > 0 && r.transaction.Sequence == target.lastSequence
	case i.scope == ScopeAllFiles || r.transaction != nil:
		return true
	default:
		// The staged file of a running node becomes a copy of an entry that is not known yet.
		return r.kind == KindSideFile || r.kind == KindUnusedTail || r.kind == KindStagedFile && !target.IsRunning
	}
}

// transactionDamage holds, by sequence, the damaged transactions that a start may replay. The value is true if more than records are damaged.
type transactionDamage map[uint64]bool

// isReplayable reports whether each damaged transaction has an intact summary in its successor.
func (d transactionDamage) isReplayable() bool {
	for sequence := range d {
		if d[sequence+1] {
			return false
		}
	}
	return true
}

// admitDamage records damage, unless one of the regions that it touches is outside the scope.
func (i *Injector) admitDamage(damage Damage, target *scannedDisk, disks []*scannedDisk) bool {
	start, end := damage.Offset, damage.Offset+1
	if damage.IsUnreadable {
		start -= start % faultfs.BlockBytes
		end = start + faultfs.BlockBytes
	}
	var entries []entryID
	transactions := transactionDamage{}
	maps.Copy(transactions, i.damagedTransactions[target.Name])
	for _, r := range target.regions {
		if r.path != damage.Path || r.end <= start || r.start >= end {
			continue
		}
		if !i.isInScope(target, r) {
			return false
		}
		if r.entry != (entryID{}) {
			entries = append(entries, r.entry)
		}
		if r.transaction != nil && r.transaction.Sequence > target.CheckpointedSequence {
			transactions[r.transaction.Sequence] = transactions[r.transaction.Sequence] || damage.IsUnreadable || r.kind != KindRecord && r.kind != KindDroppedRecord
		}
	}
	if i.scope <= ScopeEveryCopy && !transactions.isReplayable() {
		return false
	}
	for _, entry := range entries {
		hasIntactCopy := func(other *scannedDisk) bool {
			return other != target && other.durableEntries[entry] && !slices.Contains(i.damagedCopies[entry], other.Name)
		}
		isFirstCopy := i.KeepsAllDisks && len(i.damagedCopies[entry]) == 0
		if i.scope == ScopeRecords && !isFirstCopy && !slices.ContainsFunc(disks, hasIntactCopy) {
			return false
		}
	}
	i.damagedTransactions[target.Name] = transactions
	for _, entry := range entries {
		i.damagedCopies[entry] = append(i.damagedCopies[entry], target.Name)
	}
	if !damage.IsUnreadable && (damage.Kind == KindTransactionHeader || damage.Kind == KindEntryHeader) {
		i.malformedPaths[target.Name] = append(i.malformedPaths[target.Name], damage.Path)
	}
	return true
}

func (d Disk) flipBit(damage Damage, bit int) error {
	file, err := d.FS.OpenReadWrite(damage.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(FlipBit(file, damage.Offset, bit), file.Close())
}

// FlipBit inverts one bit of the byte at offset.
func FlipBit(file interface {
	io.ReaderAt
	io.WriterAt
}, offset int64, bit int) error {
	var value [1]byte
	if _, err := file.ReadAt(value[:], offset); err != nil {
		return err
	}
	value[0] ^= 1 << bit
	_, err := file.WriteAt(value[:], offset)
	return err
}
