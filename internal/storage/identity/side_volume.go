package identity

// A side volume is the directory that holds side/: the data directory, or the one of --side-dir. It holds no vote, term or
// index, so an empty or older one only lacks files, which are damaged until a peer repairs them (I13). The danger is the
// reverse: recovery deletes the files that the main store does not reference. An empty owner file therefore names the data
// directory and a position of its main store, and a start refuses a volume of another directory, or of a later position.
//
// An empty mount point cannot be told from a new disk, so a start never creates side/ on the recorded volume.
// A side/ without an owner file is the operator's statement that the volume belongs to this node.
//
// A copy or an image of the data directory names the same volumes as its original, and an image cannot be told from it.
// A move therefore removes files only from the data directory, or from a target that no start has bound since.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	// OwnerFilePrefix starts the name of a side volume's owner file.
	OwnerFilePrefix = "owner-"
	ownerFormat     = OwnerFilePrefix + "%x-%x-%x-%d"
	// dataDirectoryName stands for the data directory in the record.
	dataDirectoryName = "."
)

// ownerName is the content of an owner file's name. storeID is 0 until a main store has used the volume.
type ownerName struct {
	sideID, storeID uint64
	position        logstore.SyncPosition
}

func (o ownerName) String() string {
	return fmt.Sprintf(ownerFormat, o.sideID, o.storeID, o.position.BootID, o.position.SyncCount)
}

// listOwners finds several files only after a move, or after a restore over the volume.
func (d *Directory) listOwners(path string) (owners []ownerName, err error) {
	names, err := d.fs.List(path)
	for _, name := range names {
		var o ownerName
		_, _ = fmt.Sscanf(name, ownerFormat, &o.sideID, &o.storeID, &o.position.BootID, &o.position.SyncCount) // Any other name fails the comparison.
		if name == o.String() {
			owners = append(owners, o)
		}
	}
	return owners, err
}

// sideVolume is a locked side volume that belongs to the data directory.
type sideVolume struct {
	path string
	// lock is nil for the data directory.
	lock   io.Closer
	owners []ownerName
}

func (v *sideVolume) unlock() {
	if v.lock != nil {
		_ = v.lock.Close() // The file is empty.
	}
}

// GetSideDirectory returns the directory that holds side/, or "" if that is the data directory.
func (d *Directory) GetSideDirectory() string { return d.GetRecord().SideDirectory }

// ReadSideDirectory is GetSideDirectory without the lock. It returns "" if the record is unreadable, which Open reports.
func ReadSideDirectory(fileSystem vfs.FS, path string) string {
	if d := (&Directory{fs: fileSystem, path: path}); d.loadRecord() == nil {
		return d.GetSideDirectory()
	}
	return ""
}

// JoinSide returns the path of an entry below side/.
func (d *Directory) JoinSide(names ...string) string {
	return d.fs.PathJoin(append([]string{d.side.path, sidestore.DirectoryName}, names...)...)
}

// HasSeparateSideDevice reports whether the side files are known to share no device with the main store.
func (d *Directory) HasSeparateSideDevice() bool {
	return d.side.lock != nil && (isInMemory(d.fs) || checkSeparateDevices(d.path, d.side.path) == nil)
}

// resolveSideName returns the path of a volume as the record names it.
func (d *Directory) resolveSideName(name string) string {
	if name == "" || name == dataDirectoryName || d.isSameDirectory(name, d.path) {
		return d.path
	}
	return name
}

// isSameDirectory compares inodes, so that links and bind mounts make no difference.
func (d *Directory) isSameDirectory(first, second string) bool {
	firstID, firstErr := readFileID(first)
	secondID, secondErr := readFileID(second)
	return first == second || (!isInMemory(d.fs) && firstErr == nil && secondErr == nil && firstID == secondID)
}

// lockSideVolume fails unless the volume has side/ and no other owner. It creates only the lock file.
func (d *Directory) lockSideVolume(name string) (v sideVolume, err error) {
	if v.path = d.resolveSideName(name); v.path != d.path {
		filesPath := d.fs.PathJoin(v.path, sidestore.DirectoryName)
		if _, err := d.fs.Stat(filesPath); err != nil {
			return v, fmt.Errorf("the side directory %s is unavailable (%w): mount its volume; if that is lost, create the empty directory %s, and the node copies its files from its peers", v.path, err, filesPath)
		}
		if err := errors.Join(d.checkSideLayout(v.path), d.checkIsPlainDirectory(v.path, sidestore.DirectoryName)); err != nil {
			return v, err
		}
		if v.lock, err = takeLock(d.fs, v.path); err != nil {
			return v, err
		}
	}
	v.owners, err = d.listOwners(v.path)
	if index := slices.IndexFunc(v.owners, func(o ownerName) bool { return o.sideID != d.findSideID(&v) }); index >= 0 {
		err = fmt.Errorf("the side directory %s belongs to store %016x, and %s does not hold that store: check both paths and their mounts; "+
			"if that store is lost, remove %s to hand its files to this node", v.path, v.owners[index].storeID, d.path, d.fs.PathJoin(v.path, v.owners[index].String()))
	}
	if err != nil {
		v.unlock()
		return sideVolume{path: v.path}, err
	}
	return v, nil
}

// findSideID returns Record.SideID. That is 0 after a move back to the data directory, so a former volume v of this store then supplies it.
func (d *Directory) findSideID(v *sideVolume) uint64 {
	record := d.GetRecord()
	if index := slices.IndexFunc(v.owners, func(o ownerName) bool { return o.storeID == record.StoreID }); index >= 0 {
		return cmp.Or(record.SideID, v.owners[index].sideID)
	}
	return record.SideID
}

func (d *Directory) checkSideLayout(path string) error {
	if _, err := d.fs.Stat(d.fs.PathJoin(path, RecordFileName)); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("the side directory %s is the data directory of another node", path))
	}
	if !isInMemory(d.fs) && isWithin(path, d.path) {
		return fmt.Errorf("the side directory %s is within the data directory, expected one on another volume", path)
	}
	return nil
}

// checkCopyNamesSideVolume refuses a file copy without requestedPath, because its start would take the volume from its original.
// It must precede every change of Record.Origin.
func (d *Directory) checkCopyNamesSideVolume(requestedPath string) error {
	record, origin := d.GetRecord(), d.readOrigin(logstore.DirectoryName)
	if requestedPath != "" || record.SideDirectory == "" || !record.HasMainStore || origin == "" || origin == record.Origin {
		return nil
	}
	return fmt.Errorf("%s was copied or restored, and its side directory %s may still belong to the original: "+
		"set --side-dir to that path if this copy replaces the original, or to an empty directory to copy the files", d.path, record.SideDirectory)
}

// openSideVolume locks the recorded volume. If requestedPath is neither "" nor that volume, the files move there, unless ctx ends first.
func (d *Directory) openSideVolume(ctx context.Context, requestedPath string) (err error) {
	d.side, err = d.lockSideVolume(d.GetSideDirectory())
	if err == nil {
		if err := d.removeObsoleteSideFiles(); err != nil {
			return err
		}
	}
	if requestedPath == "" {
		return err
	}
	name, pathErr := filepath.Abs(requestedPath)
	if d.isSameDirectory(requestedPath, d.path) {
		name = dataDirectoryName
	} else if !utf8.ValidString(name) {
		pathErr = fmt.Errorf("the path %q of the side directory is not UTF-8, so %s cannot hold it", name, RecordFileName)
	}
	switch path := d.resolveSideName(name); {
	case pathErr != nil || path == d.side.path:
		return cmp.Or(pathErr, err)
	case err == nil && d.isSameDirectory(path, d.side.path):
		d.side.path = path
		return d.recordSideVolumes(name, "", &d.side)
	case err == nil:
		return d.moveSideFiles(ctx, name)
	}
	// The volume has another mount point now, or the operator has prepared an empty one. An obsolete one has only some of the files.
	if _, statErr := d.fs.Stat(d.fs.PathJoin(d.resolveSideName(name), sidestore.DirectoryName)); statErr != nil || name == d.GetRecord().ObsoleteSideDirectory {
		return err
	}
	d.logger.Warn("the side directory changes without a move of files", "path", requestedPath, "cause", err)
	if d.side, err = d.lockSideVolume(name); err != nil {
		return err
	}
	return d.recordSideVolumes(name, "", &d.side)
}

// recordSideVolumes takes a missing Record.SideID from v, or generates it.
func (d *Directory) recordSideVolumes(name, obsoleteName string, v *sideVolume) error {
	sideID := cmp.Or(d.findSideID(v), NewRandomID())
	return d.UpdateRecord(func(r *Record) {
		r.SideDirectory, r.ObsoleteSideDirectory, r.SideID = name, obsoleteName, sideID
		if name == dataDirectoryName {
			r.SideDirectory = ""
		}
		if r.SideDirectory == "" && obsoleteName == "" && len(d.side.owners) == 0 {
			r.SideID = 0 // Earlier releases can open the directory again after a failed move.
		}
	})
}

// moveSideFiles copies the files while the record names the target as obsolete, and then exchanges the two names.
// After a crash or a failure at any step, removeObsoleteSideFiles therefore either undoes the move or finishes it.
func (d *Directory) moveSideFiles(ctx context.Context, name string) error {
	path, formerName := d.resolveSideName(name), cmp.Or(d.GetSideDirectory(), dataDirectoryName)
	filesPath := d.fs.PathJoin(path, sidestore.DirectoryName)
	if path != d.path {
		if err := d.checkSideLayout(path); err != nil {
			return err
		}
	}
	if !isInMemory(d.fs) && (isWithin(path, d.JoinSide()) || isWithin(d.path, filesPath)) {
		return fmt.Errorf("with the side directory %s, it or the data directory would be within a directory of side files, expected separate ones", path)
	}
	if err := errors.Join(sidestore.CreateDirectory(d.fs, path, 0o750), sidestore.CreateDirectory(d.fs, filesPath, 0o700)); err != nil {
		return fmt.Errorf("create the side directory: %w", err)
	}
	target, err := d.lockSideVolume(name)
	if err != nil {
		return err
	}
	if err := d.checkMoveTarget(&target); err != nil {
		target.unlock()
		return err
	}
	d.logger.Info("moving the side files", "from", d.side.path, "to", path)
	if err = d.recordSideVolumes(formerName, name, &target); err == nil {
		// The former owner files keep their evidence against an old main store.
		err = d.addOwners(&target, append([]ownerName{{sideID: d.GetRecord().SideID}}, d.side.owners...))
	}
	if err == nil {
		err = sidestore.CopyFiles(ctx, d.fs, d.JoinSide(), filesPath)
	}
	if err != nil {
		target.unlock()
		if ctx.Err() == nil { // A stop leaves the removal of the copies to the next start.
			err = errors.Join(err, d.removeObsoleteSideFiles())
		}
		return fmt.Errorf("move the side files from %s, where they remain, to %s: %w", d.side.path, path, err)
	}
	if d.side.lock != nil {
		d.logger.Warn("the former side directory keeps its files: remove it unless the original of this data directory uses it", "path", d.side.path)
		formerName = ""
	}
	d.side.unlock()
	d.side = target
	if err := d.recordSideVolumes(name, formerName, &d.side); err != nil {
		return err
	}
	return d.removeObsoleteSideFiles()
}

// checkMoveTarget fails if a later state of the data directory has used target, whose files the move would replace.
func (d *Directory) checkMoveTarget(target *sideVolume) error {
	if len(target.owners) == 0 || !d.GetRecord().HasMainStore {
		return nil
	}
	store, err := logstore.Open(logstore.Config{FS: d.fs, Directory: d.path, MustExist: true, ReadOnly: true, Logger: d.logger})
	if err != nil {
		// The cause is not wrapped, because logstore.ErrDamaged would make the node repeat this start.
		return fmt.Errorf("compare the main store with the owner file in %s: %s", target.path, err.Error())
	}
	return errors.Join(d.checkOwners(target, store), store.Close())
}

func (d *Directory) addOwners(v *sideVolume, owners []ownerName) error {
	for _, owner := range owners {
		if slices.Contains(v.owners, owner) {
			continue
		}
		err := disk.RetryWithBallast(d.fs, v.path, func() error {
			file, err := d.fs.Create(d.fs.PathJoin(v.path, owner.String()), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
		if err != nil {
			return err
		}
		v.owners = append(v.owners, owner)
	}
	return localfile.SyncDirectoryFS(d.fs, v.path)
}

// removeOwners keeps the first keptCount owner files, and syncs the volume's directory.
func (d *Directory) removeOwners(v *sideVolume, keptCount int) (err error) {
	for _, owner := range v.owners[keptCount:] {
		err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(v.path, owner.String())))
	}
	v.owners = v.owners[:keptCount]
	return errors.Join(err, localfile.SyncDirectoryFS(d.fs, v.path))
}

// removeObsoleteSideFiles removes only files of which the current volume has a copy.
func (d *Directory) removeObsoleteSideFiles() error {
	name := d.GetRecord().ObsoleteSideDirectory
	if name == "" {
		return nil
	}
	if !d.isSameDirectory(d.resolveSideName(name), d.side.path) {
		obsolete, err := d.lockSideVolume(name)
		if err == nil {
			defer obsolete.unlock()
			err = d.releaseSideVolume(&obsolete)
		}
		if err != nil {
			d.logger.Warn("cannot empty an obsolete side directory, which the node no longer uses", "path", obsolete.path, "error", err)
		}
	}
	return d.recordSideVolumes(d.GetSideDirectory(), "", &d.side)
}

func (d *Directory) releaseSideVolume(v *sideVolume) error {
	// The target of an unfinished move has only the owner files that moveSideFiles has added.
	if v.path != d.path && slices.ContainsFunc(v.owners, func(o ownerName) bool { return o.storeID != 0 && !slices.Contains(d.side.owners, o) }) {
		return errors.New("its owner file is not that of the unfinished move, so the original of this data directory may use it")
	}
	filesPath := d.fs.PathJoin(v.path, sidestore.DirectoryName)
	if err := sidestore.RemoveCopiedFiles(d.fs, filesPath, d.JoinSide()); err != nil {
		return err
	}
	if v.path != d.path {
		disk.RemoveBallasts(d.fs, v.path)
	}
	if err := d.removeOwners(v, 0); err != nil {
		return err
	}
	return errors.Join(d.fs.RemoveAll(filesPath), localfile.SyncDirectoryFS(d.fs, v.path))
}

// retainUnknownSideFiles makes the files that a new store finds on its volume those of a lost store (I13).
func (d *Directory) retainUnknownSideFiles() error {
	if record := d.GetRecord(); record.HasMainStore || len(record.FormerStoreIDs) > 0 {
		return nil
	}
	if hasFiles, err := d.hasFiles(d.JoinSide()); !hasFiles {
		return err
	}
	return d.UpdateRecord(func(r *Record) { r.FormerStoreIDs = []uint64{unknownStoreID} })
}

// CheckSideVolume fails if the side volume has been used by a later state of the data directory than store's.
func (d *Directory) CheckSideVolume(store *logstore.Store) error {
	return d.checkOwners(&d.side, store)
}

func (d *Directory) checkOwners(v *sideVolume, store *logstore.Store) error {
	record := d.GetRecord()
	for _, o := range v.owners {
		// Recovery deletes no file while the directory keeps a lost store.
		if isOwn := o.storeID == record.StoreID; (isOwn && !store.HasReached(o.position)) || (!isOwn && o.storeID != 0 && len(record.FormerStoreIDs) == 0) {
			return fmt.Errorf("%s is an older copy than its side directory %s, and a start would delete the newer side files: mount the current data volume, "+
				"or remove %s to continue with this copy", d.path, v.path, d.fs.PathJoin(v.path, OwnerFilePrefix+"*"))
		}
	}
	return nil
}

// bindSideVolume leaves one owner file, which names store, or none in the data directory.
func (d *Directory) bindSideVolume(store *logstore.Store) error {
	if err := d.CheckSideVolume(store); err != nil || d.GetRecord().SideID == 0 {
		return err
	}
	if d.side.lock == nil {
		if err := d.removeOwners(&d.side, 0); err != nil {
			return err
		}
		return d.UpdateRecord(func(r *Record) { r.SideID = 0 })
	}
	if len(d.side.owners) == 0 {
		if err := d.addOwners(&d.side, []ownerName{{sideID: d.GetRecord().SideID}}); err != nil {
			return err
		}
	}
	return errors.Join(d.SaveSidePosition(store.GetSyncPosition()), d.removeOwners(&d.side, 1))
}

// SaveSidePosition renames the owner file, without a sync: an earlier position is still a true one. Calls must not overlap.
func (d *Directory) SaveSidePosition(position logstore.SyncPosition) error {
	record := d.GetRecord()
	owner := ownerName{record.SideID, record.StoreID, position}
	if len(d.side.owners) == 0 || d.side.owners[0] == owner {
		return nil
	}
	err := disk.RetryWithBallast(d.fs, d.side.path, func() error {
		return d.fs.Rename(d.fs.PathJoin(d.side.path, d.side.owners[0].String()), d.fs.PathJoin(d.side.path, owner.String()))
	})
	if err == nil {
		d.side.owners[0] = owner
	} else if errors.Is(err, fs.ErrNotExist) {
		return d.guard.fail(err) // Without the file, another data directory could take the volume.
	}
	return err
}
