package backup

// A pack is the concatenation of segments and key files below minSegmentBytes, of any groups. A small group therefore
// needs no directory, file or sync of its own. A pack has no index: each copy lists where its files are.
//
// Prune removes only whole packs. To bound the unused bytes, a run moves the files out of each pack of which the
// previous generation uses less than half.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

const (
	// packGroupID is the ID of no group. Its data directory holds the packs.
	packGroupID = 0
	packSuffix  = ".pack"
	// A pack ends with the first file that reaches maxPackBytes.
	maxPackBytes = 4 << 20
)

func formatPackName(packID uint64) string { return fmt.Sprintf("%016x%s", packID, packSuffix) }

func (d *Directory) getPackPath(packID uint64) string {
	return filepath.Join(d.getDataPath(packGroupID), formatPackName(packID))
}

// findPackedFile returns nil if saved, which may be nil, has no file with digest in a pack.
func findPackedFile(saved *backuppb.GroupCopy, digest []byte) *backuppb.PackedFile {
	if index := slices.IndexFunc(saved.GetPackedFiles(), func(packed *backuppb.PackedFile) bool { return bytes.Equal(packed.Digest, digest) }); index >= 0 {
		return saved.PackedFiles[index]
	}
	return nil
}

func (d *Directory) readPackedFile(packed *backuppb.PackedFile) ([]byte, error) {
	path := d.getPackPath(packed.PackId)
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, min(packed.SizeBytes, minSegmentBytes))
	count, err := file.ReadAt(content, int64(packed.OffsetBytes))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, compareDigests(path, api.ComputeDigest(content[:count]), packed.Digest)
}

// repairPackedFile writes content unless the pack has it. That also repairs the earlier generations.
func (d *Directory) repairPackedFile(packed *backuppb.PackedFile, content []byte) error {
	if _, err := d.readPackedFile(packed); err == nil {
		return nil
	}
	file, err := d.fs.OpenReadWrite(d.getPackPath(packed.PackId), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(packed.OffsetBytes))
	return errors.Join(err, file.Sync(), file.Close())
}

// packWriter fills the packs of one run. It is safe for concurrent use.
type packWriter struct {
	directory *Directory
	// isShareable is true for the earlier packs that the run may refer to.
	isShareable map[uint64]bool

	mutex sync.Mutex
	// packID and content describe the pack that is not written yet.
	packID  uint64
	content []byte
	// failure is that of the first pack whose write failed. Finished groups refer to it, so the run must add no generation.
	failure error
}

func (d *Directory) newPackWriter(previous *backuppb.Generation) (*packWriter, error) {
	usedBytes := map[uint64]int64{}
	for _, saved := range previous.GetGroups() {
		for _, packed := range saved.PackedFiles {
			usedBytes[packed.PackId] += int64(packed.SizeBytes)
		}
	}
	w := &packWriter{directory: d, isShareable: map[uint64]bool{}, packID: rand.Uint64()}
	for packID, sizeBytes := range usedBytes {
		info, err := d.fs.Stat(d.getPackPath(packID))
		w.isShareable[packID] = err != nil || 2*sizeBytes >= info.Size() // A missing pack is repaired.
	}
	return w, d.prepareDataDirectory(packGroupID)
}

// addFile returns where content is, or will be after finish. previous is the group's previous copy, or nil.
func (w *packWriter) addFile(previous *backuppb.GroupCopy, digest, content []byte) (*backuppb.PackedFile, error) {
	if packed := findPackedFile(previous, digest); packed != nil && w.directory.repairPackedFile(packed, content) == nil && w.isShareable[packed.PackId] {
		return packed, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	packed := &backuppb.PackedFile{Digest: digest, PackId: w.packID, OffsetBytes: uint32(len(w.content)), SizeBytes: uint32(len(content))}
	w.content = append(w.content, content...)
	return packed, w.writePackLocked(maxPackBytes)
}

// writePackLocked writes the current pack if it has at least minBytes. It releases mutex meanwhile, so that other groups fill the next one.
func (w *packWriter) writePackLocked(minBytes int) error {
	if packID, content := w.packID, w.content; len(content) >= minBytes {
		w.packID, w.content = rand.Uint64(), nil
		w.mutex.Unlock()
		err := w.directory.writeFile(w.directory.getPackPath(packID), content)
		w.mutex.Lock()
		w.failure = cmp.Or(w.failure, err)
	}
	return w.failure
}

// finish makes every added file durable (I1). It must follow all calls of addFile.
func (w *packWriter) finish() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.writePackLocked(1); err != nil {
		return err
	}
	return w.directory.syncDirectory(w.directory.getDataPath(packGroupID))
}
