package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"runtime"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const maxReportedErrors = 100

// CheckReplica recounts a local replica, checks its side files and the store's tables, and hashes its
// entries from fromIndex through throughIndex for comparison with its peers.
func (n *Node) CheckReplica(ctx context.Context, groupID, fromIndex, throughIndex uint64) (*pb.ReplicaCheck, error) {
	damagedTables, err := n.checkTables(ctx, true)
	if err != nil {
		return nil, err
	}
	return n.checkReplica(ctx, nil, damagedTables, groupID, fromIndex, throughIndex)
}

// CheckFunc is the type of Node.CheckReplica.
type CheckFunc = func(ctx context.Context, groupID, fromIndex, throughIndex uint64) (*pb.ReplicaCheck, error)

// ScanStore precedes the checks of most replicas. The result is a CheckReplica with which the main store is read from the device about once.
func (n *Node) ScanStore(ctx context.Context) (CheckFunc, error) {
	damagedTables, err := n.checkTables(ctx, false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	var scan *logstore.SegmentScan
	err = n.reader.readStore(func() error {
		scan = n.store.ScanSegments(ctx)
		return ctx.Err()
	})
	return func(ctx context.Context, groupID, fromIndex, throughIndex uint64) (*pb.ReplicaCheck, error) {
		return n.checkReplica(ctx, scan, damagedTables, groupID, fromIndex, throughIndex)
	}, err
}

func (n *Node) checkReplica(ctx context.Context, scan *logstore.SegmentScan, damagedTables []string, groupID, fromIndex, throughIndex uint64) (check *pb.ReplicaCheck, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	summary, err := n.GetReplica(ctx, groupID)
	if err != nil {
		return nil, err
	}
	isChecked := map[sidestore.FileName]bool{}
	err = n.reader.readStore(func() (err error) {
		check, err = n.store.RecountAfter(scan, groupID, fromIndex, throughIndex, func(reference sidestore.Reference) (uint64, error) {
			isChecked[reference.Name] = true
			info, err := n.config.FS.Stat(getSidePath(n.directory, reference.Name))
			if err = errors.Join(err, n.files.Verify(ctx, reference)); err != nil {
				return 0, err
			}
			return uint64(info.Size()), nil
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	if check == nil {
		return nil, api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has no stored replica of group %d", n.config.Address, groupID)
	}
	// Recount reads the stored log, which lacks the references of a write that a missing file blocks.
	for _, reference := range n.files.ListDamaged() {
		if reference.Name.GroupID == groupID && !isChecked[reference.Name] {
			n.countUnstoredDamage(check, reference.Name)
		}
	}
	n.damagedEntries.reportRanges(groupID, check.DamagedEntries)
	for _, table := range damagedTables {
		check.DamagedCount++
		check.Errors = append(check.Errors, "the store has a damaged index table: "+table)
	}
	if summary.HaltCause != "" {
		check.Errors = append(check.Errors, fmt.Sprintf("group %d: the replica is halted: %s", groupID, summary.HaltCause))
	}
	check.HasLogChecksum = check.HasLogChecksum && throughIndex <= summary.AppliedIndex
	return check, nil
}

// countUnstoredDamage adds to check a damaged file whose entry was not stored when the recount began.
func (n *Node) countUnstoredDamage(check *pb.ReplicaCheck, name sidestore.FileName) {
	count, state := &check.DamagedCount, "damaged"
	if _, err := n.config.FS.Stat(getSidePath(n.directory, name)); errors.Is(err, fs.ErrNotExist) {
		count, state = &check.DanglingCount, "missing"
	}
	*count++
	check.Errors = append(check.Errors, fmt.Sprintf("group %d: %s: the side file of a pending write is %s", name.GroupID, name, state))
}

func (n *Node) checkTables(ctx context.Context, mayReuse bool) (damagedTables []string, err error) {
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	err = n.reader.readStore(func() (err error) {
		damagedTables, err = n.scrubber.checkTables(ctx, mayReuse)
		return err
	})
	return damagedTables, err
}

// FindOrphans returns the side files that nothing references or is about to remove.
func (n *Node) FindOrphans() ([]string, error) { return n.files.FindOrphans() }

func getSidePath(d *identity.Directory, name sidestore.FileName) string {
	return d.JoinSide(name.String())
}

// FsckReport is the result of Fsck.
type FsckReport struct {
	ReplicaCount  uint64 `json:"replica_count"`
	SideFileCount uint64 `json:"side_file_count"`
	VerifiedBytes uint64 `json:"verified_bytes"`
	// OrphanCount counts the unreferenced files, staged ones apart. A crash can leave both, and recovery removes them.
	OrphanCount uint64 `json:"orphan_count"`
	StagedCount uint64 `json:"staged_count"`
	// RetainedCount counts the unreferenced files instead while the directory keeps a lost store, whose last copies they may be.
	RetainedCount uint64 `json:"retained_count"`
	DanglingCount uint64 `json:"dangling_count"`
	DamagedCount  uint64 `json:"damaged_count"`
	DriftBytes    uint64 `json:"drift_bytes"`
	// DamagedEntries holds the indexes of the damaged entries by group ID. DamagedCount includes them.
	DamagedEntries map[uint64][]*pb.EntryRange `json:"damaged_entries,omitempty"`
	// Errors describes the first 100 problems.
	Errors []string `json:"errors"`
}

// OK reports whether the directory is consistent. Staged and retained files do not count.
func (r *FsckReport) OK() bool { return len(r.Errors) == 0 }

func (r *FsckReport) addErrors(messages ...string) {
	r.Errors = append(r.Errors, messages[:min(len(messages), maxReportedErrors-len(r.Errors))]...)
}

func (r *FsckReport) addDamagedEntries(groupID uint64, ranges []*pb.EntryRange) {
	if len(ranges) == 0 {
		return
	}
	if r.DamagedEntries == nil {
		r.DamagedEntries = map[uint64][]*pb.EntryRange{}
	}
	r.DamagedEntries[groupID] = ranges
}

// Fsck checks the data directory of a stopped node, and changes no data.
func Fsck(fileSystem vfs.FS, path string) (*FsckReport, error) {
	d, err := identity.OpenUnchanged(fileSystem, path)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	// A cached page would hide damage on the device. Open reports an unreadable directory.
	names, _ := fileSystem.List(d.Join(logstore.DirectoryName))
	for _, name := range names {
		disk.DropPageCache(fileSystem, d.Join(logstore.DirectoryName, name))
	}
	store, err := logstore.Open(logstore.Config{FS: fileSystem, Directory: path, MustExist: true, ReadOnly: true, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	defer store.Close()
	report := &FsckReport{Errors: []string{}}
	if _, err := d.CheckSyncPositionFiles(store); err != nil {
		report.addErrors(err.Error())
	}
	if err := d.CheckSideVolume(store); err != nil {
		report.addErrors(err.Error())
	}
	if err := errors.Join(report.checkTables(store), report.checkReplicas(d, store), report.checkListing(d, store)); err != nil {
		return nil, err
	}
	return report, nil
}

// checkTables also covers the blocks that hold only keys, which no other check reads.
func (r *FsckReport) checkTables(store *logstore.Store) error {
	damagedTables, err := store.ScrubIndex(context.Background(), func(int) error { return nil })
	r.DamagedCount += uint64(len(damagedTables))
	r.addErrors(damagedTables...)
	return err
}

func (r *FsckReport) checkReplicas(d *identity.Directory, store *logstore.Store) error {
	groupIDs, err := store.ListGroups()
	var mutex sync.Mutex
	return errors.Join(err, parallel.ForEach(groupIDs, runtime.GOMAXPROCS(0), func(groupID uint64) error {
		check, err := store.Recount(groupID, 0, 0, func(reference sidestore.Reference) (uint64, error) { return checkFile(d, reference) })
		mutex.Lock()
		defer mutex.Unlock()
		r.ReplicaCount++
		r.SideFileCount += check.GetSideFileCount()
		r.VerifiedBytes += check.GetVerifiedBytes()
		r.DanglingCount += check.GetDanglingCount()
		r.DamagedCount += check.GetDamagedCount()
		r.DriftBytes += check.GetDriftBytes()
		r.addErrors(check.GetErrors()...)
		r.addDamagedEntries(groupID, check.GetDamagedEntries())
		if err != nil {
			r.addErrors(fmt.Sprintf("group %d cannot be checked: %v", groupID, err))
		}
		return nil
	}))
}

// checkFile compares a whole file with its digest, apart from the side store and its chunk checksums.
func checkFile(d *identity.Directory, reference sidestore.Reference) (uint64, error) {
	disk.DropPageCache(d.FS(), getSidePath(d, reference.Name))
	file, err := d.FS().Open(getSidePath(d, reference.Name))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hasher := xxh3.New()
	sizeBytes, err := io.Copy(hasher, io.LimitReader(file, int64(reference.PayloadInfo.SizeBytes)+1))
	if err != nil {
		return 0, err
	}
	return uint64(sizeBytes), checkDigest(api.SumDigest(hasher), reference.PayloadInfo.Digest)
}

func (r *FsckReport) checkListing(d *identity.Directory, store *logstore.Store) error {
	references, err := store.ListReferences()
	if err != nil {
		return err
	}
	isReferenced := make(map[string]bool, len(references))
	for _, reference := range references {
		isReferenced[reference.Name.String()] = true
	}
	names, err := d.FS().List(d.JoinSide())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	record := d.GetRecord()
	for _, name := range names {
		switch {
		case isReferenced[name]:
		case strings.HasSuffix(name, sidestore.StagedSuffix):
			r.StagedCount++
		case record.IsLost || len(record.FormerStoreIDs) > 0:
			r.RetainedCount++
		default:
			r.OrphanCount++
			r.addErrors(fmt.Sprintf("side file %q has no reference", name))
		}
	}
	return nil
}
