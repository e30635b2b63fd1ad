package faultfs

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Faults is the complete set of active faults. The zero value injects none.
type Faults struct {
	Rules []Rule `json:"rules,omitempty"`
	// CapacityBytes, if positive, is the size of a disk that holds CapacityDirectory.
	CapacityBytes int64 `json:"capacity_bytes,omitempty"`
	// CapacityDirectory may be empty on an in-memory base, where it means all files.
	CapacityDirectory string `json:"capacity_directory,omitempty"`
	// FreeBytes, if set, acts as another program that fills the disk until this
	// much is left. Removing files frees space again. It excludes CapacityBytes.
	FreeBytes *int64 `json:"free_bytes,omitempty"`
}

// Errno names an error that a Rule injects.
type Errno string

// The errors that a Rule can inject. They satisfy errors.Is for the syscall errors.
const (
	ENOSPC Errno = "ENOSPC"
	EIO    Errno = "EIO"
	EMFILE Errno = "EMFILE"
)

var syscallErrors = map[Errno]error{ENOSPC: syscall.ENOSPC, EIO: syscall.EIO, EMFILE: syscall.EMFILE}

// Rule delays, stalls or fails the operations that it matches, in that order.
type Rule struct {
	// Operations must not be empty.
	Operations []Operation `json:"operations"`
	// PathPattern is a path.Match pattern for the last components of a path, such
	// as "*.log" or "side/*". An open file keeps the path that opened it. Empty
	// matches every path.
	PathPattern string `json:"path_pattern,omitempty"`
	// SkipCount is the number of matching operations that pass first.
	SkipCount int `json:"skip_count,omitempty"`
	// Count is the number of operations to affect; 0 means no limit.
	Count int `json:"count,omitempty"`
	// Probability is the chance that a matching operation is affected; 0 means 1.
	Probability float64 `json:"probability,omitempty"`

	Delay time.Duration `json:"delay_ns,omitempty"`
	// Stall blocks the operation until the next SetFaults or power loss.
	Stall bool  `json:"stall,omitempty"`
	Error Errno `json:"error,omitempty"`
}

func (r Rule) validate() error {
	if len(r.Operations) == 0 {
		return errors.New("operations is empty")
	}
	for _, operation := range r.Operations {
		if !slices.Contains(allOperations, operation) {
			return fmt.Errorf("operation %q is not one of %q", operation, allOperations)
		}
	}
	if _, err := path.Match(r.PathPattern, ""); err != nil {
		return fmt.Errorf("path_pattern %q: %w", r.PathPattern, err)
	}
	if r.Error != "" && syscallErrors[r.Error] == nil {
		return fmt.Errorf("error %q is not %s, %s or %s", r.Error, ENOSPC, EIO, EMFILE)
	}
	if r.SkipCount < 0 || r.Count < 0 || r.Delay < 0 {
		return fmt.Errorf("skip_count %d, count %d and delay_ns %d must not be negative", r.SkipCount, r.Count, r.Delay)
	}
	if r.Probability < 0 || r.Probability > 1 {
		return fmt.Errorf("probability %v is not between 0 and 1", r.Probability)
	}
	return nil
}

func (r Rule) matchesPath(name string) bool {
	components := strings.Split(path.Clean(name), "/")
	first := max(len(components)-strings.Count(r.PathPattern, "/")-1, 0)
	matched, _ := path.Match(r.PathPattern, strings.Join(components[first:], "/"))
	return matched || r.PathPattern == ""
}

type activeRule struct {
	Rule
	matchedCount, affectedCount int
}

// SetFaults replaces all active faults, and ends the delays and stalls in progress.
func (fs *FS) SetFaults(faults Faults) error {
	if faults.CapacityBytes < 0 || faults.FreeBytes != nil && (*faults.FreeBytes < 0 || faults.CapacityBytes != 0) {
		return errors.New("set at most one of capacity_bytes and free_bytes, to a non-negative value")
	}
	rules := make([]activeRule, len(faults.Rules))
	for i, rule := range faults.Rules {
		if err := rule.validate(); err != nil {
			return fmt.Errorf("fault rule %d: %w", i, err)
		}
		rules[i].Rule = rule
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if err := fs.setSpaceLimit(faults); err != nil {
		return err
	}
	fs.rules = rules
	close(fs.faultsReplaced)
	fs.faultsReplaced = make(chan struct{})
	return nil
}

// chooseRule returns the first rule that affects event, or the zero Rule. It requires fs.mu.
func (fs *FS) chooseRule(event Event) Rule {
	for i := range fs.rules {
		rule := &fs.rules[i]
		if !slices.Contains(rule.Operations, event.Operation) ||
			!rule.matchesPath(event.Path) && (event.NewPath == "" || !rule.matchesPath(event.NewPath)) {
			continue
		}
		rule.matchedCount++
		if rule.matchedCount <= rule.SkipCount || rule.Count > 0 && rule.affectedCount == rule.Count {
			continue
		}
		if rule.Probability == 0 || fs.random.Float64() < rule.Probability {
			rule.affectedCount++
			return rule.Rule
		}
	}
	return Rule{}
}

// beginOperation runs before every operation, with no lock held, and returns the error to inject.
func (fs *FS) beginOperation(event Event) error {
	if event.Operation.isMutation() && !fs.HasLostPower() {
		if err := fs.recordEvent(event); err != nil {
			return err
		}
	}
	fs.mu.Lock()
	rule, faultsReplaced := fs.chooseRule(event), fs.faultsReplaced
	fs.mu.Unlock()
	if rule.Delay > 0 || rule.Stall {
		var timeout <-chan time.Time
		if !rule.Stall {
			timeout = time.After(rule.Delay)
		}
		select {
		case <-timeout:
		case <-faultsReplaced:
		case <-fs.powerLost:
		}
	}
	if rule.Error == "" {
		return nil
	}
	return fs.runPowered(func() error {
		return &os.PathError{Op: string(event.Operation), Path: event.Path, Err: syscallErrors[rule.Error]}
	})
}

// BadBlock names the 4 KiB block of the file at Path that contains Offset.
type BadBlock struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
}

// AddBadBlocks makes every read that overlaps one of blocks fail with EIO. Like a
// bad sector, a block follows its file through renames, and a write to it makes it
// readable again. SetFaults does not affect it. A file that does not exist is skipped.
func (fs *FS) AddBadBlocks(blocks []BadBlock) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, block := range blocks {
		if block.Offset < 0 {
			return fmt.Errorf("offset %d of a bad block is negative", block.Offset)
		}
		if node, err := fs.findInode(block.Path); err == nil {
			node.badBlockOffsets = append(node.badBlockOffsets, block.Offset-block.Offset%BlockBytes)
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func matchOverlappingBlocks(offset int64, length int) func(blockOffset int64) bool {
	return func(blockOffset int64) bool {
		return max(offset, blockOffset) < min(offset+int64(length), blockOffset+BlockBytes)
	}
}

func (f *file) checkReadable(offset int64, length int) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if slices.ContainsFunc(f.node.badBlockOffsets, matchOverlappingBlocks(offset, length)) {
		return &os.PathError{Op: string(OperationRead), Path: f.name, Err: syscall.EIO}
	}
	return nil
}

func (f *file) removeBadBlocks(offset int64, length int) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.node.badBlockOffsets = slices.DeleteFunc(f.node.badBlockOffsets, matchOverlappingBlocks(offset, length))
}
