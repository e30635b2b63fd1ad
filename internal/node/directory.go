package node

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/sidestore"
)

const (
	lockFileName     = "LOCK"
	identityFileName = "store.json"
	// stampFileName holds a recent logstore.Stamp. It is never synced, so it can
	// only be behind the main store. If it is ahead, the main store has lost writes,
	// which Pebble cannot tell from a torn WAL tail.
	stampFileName = "stamp"
	// storeIDValueName is the main store's own copy of its store ID.
	storeIDValueName = "store_id"
	// unknownStoreID stands for a former store of which only side files are left.
	unknownStoreID = 1
)

// identity is the content of the identity file.
type identity struct {
	// FormatVersion is the cluster version that a binary must support to open the directory.
	FormatVersion uint32 `json:"format_version"`
	// ClusterVersion is the active cluster version, or 0 for the first.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	StoreID        uint64 `json:"store_id,string"`
	ClusterID      uint64 `json:"cluster_id,string"`
	// HasMainStore is set once the main store has been created.
	HasMainStore bool `json:"has_main_store"`
	// Origin is the inode and birth time of the main store's directory. A copy has another.
	Origin string `json:"origin"`
	// IsCopy is set until the peers have confirmed that a copied directory is current.
	IsCopy bool `json:"is_copy,omitempty"`
	// IsLost makes the next start replace the store with an empty one.
	IsLost bool `json:"is_lost,omitempty"`
	// FormerStoreIDs lists the lost stores whose files are kept until their groups no longer need them.
	FormerStoreIDs []uint64 `json:"former_store_ids,omitempty"`
}

// directory is a locked data directory.
type directory struct {
	fs        vfs.FS
	path      string
	lock      io.Closer
	stampFile vfs.File

	mutex    sync.Mutex
	identity identity
	// These repeat fields of identity for callers that must not wait for an update.
	clusterID                     atomic.Uint64
	formatVersion, clusterVersion atomic.Uint32
}

func lockDirectory(fileSystem vfs.FS, path string) (*directory, error) {
	lockPath := fileSystem.PathJoin(path, lockFileName)
	lock, err := fileSystem.Lock(lockPath)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("%s is locked by another node or by fsck", lockPath)
	} else if err != nil {
		return nil, fmt.Errorf("take the directory's lock: %w", err)
	}
	return &directory{fs: fileSystem, path: path, lock: lock}, nil
}

func openDirectory(fileSystem vfs.FS, path string) (*directory, error) {
	if err := createDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	d, err := lockDirectory(fileSystem, path)
	if err != nil {
		return nil, err
	}
	if err := d.prepareIdentity(); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

// createDirectory creates path and its missing parents durably.
func createDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o750); err != nil {
		return err
	}
	return sidestore.SyncDirectory(fileSystem, parent)
}

func (d *directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *directory) hasFiles(name string) bool {
	names, _ := d.fs.List(d.join(name))
	return len(names) > 0
}

func (d *directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (d *directory) loadIdentity() error {
	data, err := d.readFile(identityFileName)
	if err != nil {
		return err
	}
	// Unmarshal skips a field of another type, so the version is known even if a later format changed the others.
	err = json.Unmarshal(data, &d.identity)
	if version := d.identity.FormatVersion; version > pb.MaxClusterVersion || (err == nil && version == 0) {
		return fmt.Errorf("%s has format version %d, and this release supports versions 1 to %d", identityFileName, version, pb.MaxClusterVersion)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", identityFileName, err)
	}
	d.publishIdentity()
	return nil
}

func (d *directory) publishIdentity() {
	d.clusterID.Store(d.identity.ClusterID)
	d.formatVersion.Store(d.identity.FormatVersion)
	d.clusterVersion.Store(max(d.identity.ClusterVersion, pb.ClusterVersion1))
}

// prepareIdentity decides whether the directory holds a store, or is to hold a new one.
func (d *directory) prepareIdentity() error {
	err := d.loadIdentity()
	if errors.Is(err, fs.ErrNotExist) {
		if d.hasFiles(logstore.DirectoryName) {
			return fmt.Errorf("%s is missing beside %s/: restore it, or empty the directory to rejoin as a new store", identityFileName, logstore.DirectoryName)
		}
		d.identity = identity{FormatVersion: pb.ClusterVersion1, StoreID: unknownStoreID, IsLost: d.hasFiles(sidestore.DirectoryName)}
	} else if err != nil {
		return err
	}
	if d.identity.HasMainStore && !d.identity.IsLost {
		return nil
	}
	if d.identity.IsLost {
		err := d.fs.Rename(d.join(logstore.DirectoryName), d.join(formatLostName(d.identity.StoreID)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		d.identity.FormerStoreIDs = append(d.identity.FormerStoreIDs, d.identity.StoreID)
	}
	// What remains of the main store is an interrupted creation, which acknowledged nothing.
	if err := errors.Join(d.fs.RemoveAll(d.join(logstore.DirectoryName)), d.fs.RemoveAll(d.join(stampFileName)), sidestore.SyncDirectory(d.fs, d.path)); err != nil {
		return err
	}
	return d.updateIdentity(func(i *identity) {
		*i = identity{FormatVersion: i.FormatVersion, ClusterVersion: i.ClusterVersion, StoreID: newRandomID(), ClusterID: i.ClusterID, FormerStoreIDs: i.FormerStoreIDs}
	})
}

func formatLostName(storeID uint64) string { return fmt.Sprintf("lost-%016x", storeID) }

func (d *directory) getIdentity() identity {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity
}

// updateIdentity replaces the identity file atomically.
func (d *directory) updateIdentity(update func(*identity)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	updated := d.identity
	update(&updated)
	data, err := json.MarshalIndent(updated, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := d.join(identityFileName + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(append(data, '\n'))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err == nil {
		err = d.fs.Rename(temporaryPath, d.join(identityFileName))
	}
	if err == nil {
		err = sidestore.SyncDirectory(d.fs, d.path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", identityFileName, err)
	}
	d.identity = updated
	d.publishIdentity()
	return nil
}

// checkMainStore binds a new main store to the identity, or checks that an
// existing one is the same and has not gone backwards (I7).
func (d *directory) checkMainStore(store *logstore.Store) error {
	current, origin := d.getIdentity(), readOrigin(d.join(logstore.DirectoryName))
	storeID := binary.BigEndian.AppendUint64(nil, current.StoreID)
	if !current.HasMainStore {
		write := &logstore.Write{}
		write.SetValue(storeIDValueName, storeID)
		if err := errors.Join(store.Commit(write), sidestore.SyncDirectory(d.fs, d.path)); err != nil {
			return err
		}
	} else if stored, err := store.GetValue(storeIDValueName); err != nil {
		return err
	} else if !slices.Equal(stored, storeID) {
		return fmt.Errorf("%w: it has store ID %x, expected %x", logstore.ErrDamaged, stored, storeID)
	} else if stamp := d.readStamp(); !store.HasReached(stamp) {
		return fmt.Errorf("%w: it lacks sync %d of boot %x", logstore.ErrDamaged, stamp.SyncCount, stamp.BootID)
	}
	if !current.HasMainStore || origin != current.Origin {
		err := d.updateIdentity(func(i *identity) { i.IsCopy, i.HasMainStore, i.Origin = i.HasMainStore, true, origin })
		if err != nil {
			return err
		}
	}
	var err error
	d.stampFile, err = d.fs.OpenReadWrite(d.join(stampFileName), vfs.WriteCategoryUnspecified)
	return err
}

func encodeStamp(stamp logstore.Stamp) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, stamp.BootID), stamp.SyncCount)
	return binary.BigEndian.AppendUint64(data, xxh3.Hash(data))
}

// readStamp returns the zero stamp if the file is missing or torn.
func (d *directory) readStamp() (stamp logstore.Stamp) {
	data, _ := d.readFile(stampFileName)
	if _, err := binary.Decode(data, binary.BigEndian, &stamp); err != nil || !slices.Equal(data, encodeStamp(stamp)) {
		return logstore.Stamp{}
	}
	return stamp
}

func (d *directory) saveStamp(stamp logstore.Stamp) error {
	_, err := d.stampFile.WriteAt(encodeStamp(stamp), 0)
	return err
}

func (d *directory) close(isLost bool) (err error) {
	if isLost {
		err = d.updateIdentity(func(i *identity) { i.IsLost = true })
	}
	if d.stampFile != nil {
		err = errors.Join(err, d.stampFile.Close())
	}
	return errors.Join(err, d.lock.Close())
}
