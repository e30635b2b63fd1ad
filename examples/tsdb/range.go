package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// A record's metadata says what it holds. Snapshots are marked by sidelog itself.
const (
	pointsRecord = "points"
	tableRecord  = "table"
	splitRecord  = "split"
)

const (
	// splitEpoch fences out writers, which all use epoch 0.
	splitEpoch        = 1
	pollInterval      = 20 * time.Millisecond
	maxGroupNameBytes = 128
	// keptNameBytes is the part of a longer name that precedes its hash.
	keptNameBytes = maxGroupNameBytes - len(":") - 32
)

// keyRange is an interval of series and the log of its changes. The ranges form
// a binary tree: the last record of a sealed range names the series at which
// its two children divide it.
type keyRange struct {
	client *client.Client
	group  *client.Group
	// start is inclusive and end exclusive. An empty end means no limit.
	start, end string
	children   atomic.Pointer[[2]*keyRange]
}

// openRange returns a range without bounds, and creates its group if it does not exist. parentName is empty for the root.
func openRange(ctx context.Context, c *client.Client, name, parentName string) (*keyRange, error) {
	group, err := c.OpenGroup(ctx, name)
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		group, err = createRangeGroup(ctx, c, name, parentName)
	}
	if err != nil {
		return nil, fmt.Errorf("open range %s: %w", name, err)
	}
	return newRange(ctx, c, group, "", "")
}

// createRangeGroup does not replace a range that has a child, because an empty group would hide the child's rows.
func createRangeGroup(ctx context.Context, c *client.Client, name, parentName string) (*client.Group, error) {
	for index := range 2 {
		if _, err := c.OpenGroup(ctx, formatChildName(name, index)); err == nil {
			return openExistingGroup(ctx, c, name) // Another process may have created and split it meanwhile.
		} else if api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
			return nil, err
		}
	}
	// The parent's machines already have a child's rows, so a split copies nothing.
	groups, err := c.CreateGroupsWith(ctx, []string{name}, client.CreateOptions{Like: parentName})
	if err != nil {
		return nil, err
	}
	return groups[0], nil
}

func openExistingGroup(ctx context.Context, c *client.Client, name string) (*client.Group, error) {
	group, err := c.OpenGroup(ctx, name)
	if api.GetCode(err) == api.Code_CODE_GROUP_NOT_FOUND {
		return nil, fmt.Errorf("range %s is part of a split; restore its group, or create it if it never had rows: %w", name, err)
	}
	return group, err
}

func newRange(ctx context.Context, c *client.Client, group *client.Group, start, end string) (*keyRange, error) {
	if err := replaceDefaultRetention(ctx, group); err != nil {
		return nil, fmt.Errorf("open range %s: %w", group.Name(), err)
	}
	return &keyRange{client: c, group: group, start: start, end: end}, nil
}

// replaceDefaultRetention keeps all records until replica.checkpoint has a snapshot. Any other
// policy could drop rows that a new replica needs, or the split record.
func replaceDefaultRetention(ctx context.Context, group *client.Group) error {
	status, err := group.GetStatus(ctx, client.ReadOptions{})
	if err == nil && status.Retention.GetUseClusterDefault() {
		_, err = group.SetRetention(ctx, &api.Retention{})
	}
	// A writer may leave a harmless default to the next replica or split, which have the role admin.
	if api.GetCode(err) == api.Code_CODE_PERMISSION_DENIED && status != nil && !status.Retention.IsTruncating() {
		return nil
	}
	return err
}

// formatChildName returns the child's path in the tree, whose end becomes a hash if it is too long.
func formatChildName(parentName string, index int) string {
	name := fmt.Sprint(parentName, ".", index)
	if len(name) > maxGroupNameBytes {
		hash := sha256.Sum256([]byte(name))
		name = fmt.Sprintf("%s:%x", name[:keptNameBytes], hash[:16])
	}
	return name
}

// getDescendantPrefix returns the start of the names below a range. Beyond keptNameBytes, other ranges share it.
func getDescendantPrefix(name string) string { return (name + ".")[:min(len(name)+1, keptNameBytes)] }

// openChild opens the left (0) or right (1) child of a sealed range. split has created it, so a missing one was lost.
func (r *keyRange) openChild(ctx context.Context, index int, start, end string) (*keyRange, error) {
	group, err := openExistingGroup(ctx, r.client, formatChildName(r.group.Name(), index))
	if err != nil {
		return nil, err
	}
	return newRange(ctx, r.client, group, start, end)
}

func (r *keyRange) contains(series string) bool {
	return series >= r.start && (r.end == "" || series < r.end)
}

func (r *keyRange) selectPoints(points []point) []point {
	return slices.DeleteFunc(slices.Clone(points), func(p point) bool { return !r.contains(p.Series) })
}

// getBounds returns the range's interval of store keys.
func (r *keyRange) getBounds() (lower, upper []byte) {
	if r.end == "" {
		return []byte(pointPrefix + r.start), []byte(pointLimit)
	}
	return []byte(pointPrefix + r.start), []byte(pointPrefix + r.end)
}

// waitForChildren returns the children of a range whose split has begun.
func (r *keyRange) waitForChildren(ctx context.Context) (*[2]*keyRange, error) {
	for r.children.Load() == nil {
		status, err := r.group.GetStatus(ctx, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		if !status.Sealed {
			time.Sleep(pollInterval)
		} else if err := r.openChildren(ctx, status.NextOffset-1); err != nil {
			return nil, fmt.Errorf("open the children of range %s: %w", r.group.Name(), err)
		}
	}
	return r.children.Load(), nil
}

func (r *keyRange) openChildren(ctx context.Context, splitOffset uint64) error {
	var series strings.Builder
	record, err := r.group.ReadRecord(ctx, splitOffset, &series, client.ReadOptions{})
	if err != nil {
		return err
	}
	if string(record.Metadata) != splitRecord {
		return fmt.Errorf("last record has kind %q: expected %q", record.Metadata, splitRecord)
	}
	left, err := r.openChild(ctx, 0, r.start, series.String())
	if err != nil {
		return err
	}
	right, err := r.openChild(ctx, 1, series.String(), r.end)
	if err != nil {
		return err
	}
	r.children.Store(&[2]*keyRange{left, right})
	return nil
}

// forEachChild calls visit for both children of a range whose split has begun.
func (r *keyRange) forEachChild(ctx context.Context, visit func(*keyRange) error) error {
	children, err := r.waitForChildren(ctx)
	if err != nil {
		return err
	}
	if err := visit(children[0]); err != nil {
		return err
	}
	return visit(children[1])
}

// split divides the range that contains series, so that series starts the right
// half. Every step is idempotent: an interrupted split is finished by running it again.
func (r *keyRange) split(ctx context.Context, series string) error {
	if !r.contains(series) || series == r.start {
		return nil
	}
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return err
	}
	if status.Sealed {
		return r.forEachChild(ctx, func(child *keyRange) error { return child.split(ctx, series) })
	}
	// If a child cannot be created, the range must stay writable.
	for index := range 2 {
		if err := r.prepareChild(ctx, index); err != nil {
			return err
		}
	}
	if status.Epoch < splitEpoch {
		if _, err := r.group.Fence(ctx, splitEpoch); err != nil {
			return fmt.Errorf("fence range %s: %w", r.group.Name(), err)
		}
	}
	// The key admits one split record: a split at another series is a conflict.
	_, err = r.group.Append(ctx, []byte(series), client.WithMetadata([]byte(splitRecord)), client.WithEpoch(splitEpoch), client.WithKey(splitRecord))
	if err != nil {
		return fmt.Errorf("append the split record of range %s: %w", r.group.Name(), err)
	}
	if _, err := r.group.Seal(ctx, splitEpoch); err != nil {
		return fmt.Errorf("seal range %s: %w", r.group.Name(), err)
	}
	_, err = r.waitForChildren(ctx)
	return err
}

// prepareChild creates a child, or checks that the existing one belongs to this split. A restore or a recovery
// can return r to a time before an earlier split. The snapshots of that split's children would replace r's later rows.
func (r *keyRange) prepareChild(ctx context.Context, index int) error {
	child, err := openRange(ctx, r.client, formatChildName(r.group.Name(), index), r.group.Name())
	if err != nil {
		return err
	}
	status, err := child.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil || status.NextOffset == 0 && status.Epoch < splitEpoch {
		return err
	}
	// r is read after the child, because a concurrent split may have finished meanwhile.
	if isSplit, err := r.hasSplitRecord(ctx); err != nil || isSplit {
		return err
	}
	return fmt.Errorf("range %s is left from an earlier split, of which its parent %s has no split record: restore a later backup of the parent, or delete the groups of its descendants",
		child.group.Name(), r.group.Name())
}

func (r *keyRange) hasSplitRecord(ctx context.Context) (bool, error) {
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil || status.NextOffset == status.FirstOffset {
		return false, err
	}
	record, err := r.group.ReadRecord(ctx, status.NextOffset-1, io.Discard, client.ReadOptions{})
	return string(record.GetMetadata()) == splitRecord, err
}

// isSplitError reports whether an append must go to the range's children
// instead. It is then not in the parent's log, even after a lost answer, because
// sidelog reports a duplicate before it checks the epoch and the seal.
func isSplitError(err error) bool {
	return api.GetCode(err) == api.Code_CODE_FENCED || api.GetCode(err) == api.Code_CODE_SEALED
}
