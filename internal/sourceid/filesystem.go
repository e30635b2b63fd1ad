package sourceid

import (
	"os"
	"path/filepath"
)

// FileSystem identifies the file system of a file. Files on two file systems can have equal fingerprints and versions.
type FileSystem struct {
	// ID is 0 if it is unknown. It is the same in every mount of one file system, but a reboot changes it for some types.
	ID uint64
	// device and directoryDevice are the device numbers of the file and of its directory. They can differ on overlayfs and for a mounted file.
	device, directoryDevice uint64
	// isIndependent is set if ID derives from a UUID, and no other file system exposes the same files as a network mount, an overlay or a Btrfs snapshot does.
	isIndependent bool
}

// Relation is the result of comparing the file system of a file with that of a saved file.
type Relation int

const (
	// RelationUnknown means that a file with the saved fingerprint may or may not be the saved file.
	RelationUnknown Relation = iota
	// RelationSame means that the fingerprint decides.
	RelationSame
	// RelationOther means that both file systems are mounted, so the file is another one or a block-level copy of the saved one.
	RelationOther
)

// CompareWithSaved compares s with the file system that had savedID when it held savedPath. savedID is 0 if the record has none.
func (s FileSystem) CompareWithSaved(savedID uint64, savedPath string) Relation {
	if s.ID == 0 {
		return RelationSame
	}
	if savedID == 0 {
		return s.compareWithoutID(savedPath)
	}
	for !isPresent(savedPath) && savedPath != filepath.Dir(savedPath) {
		savedPath = filepath.Dir(savedPath)
	}
	return s.compareWithMounted(savedID, IdentifyFileSystem(savedPath))
}

// compareWithoutID has doubts only if savedPath still exists, on another device.
func (s FileSystem) compareWithoutID(savedPath string) Relation {
	if mounted := IdentifyFileSystem(savedPath); mounted.ID != 0 && !s.hasDeviceOf(mounted) {
		return RelationUnknown
	}
	return RelationSame
}

func (s FileSystem) hasDeviceOf(other FileSystem) bool {
	return other.device == s.device || other.device == s.directoryDevice
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// compareWithMounted takes the file system of the saved path, or of its nearest existing ancestor. Another ID alone proves nothing, because an ID can change.
func (s FileSystem) compareWithMounted(savedID uint64, mounted FileSystem) Relation {
	isSavedOneElsewhere := mounted.ID == savedID && !s.hasDeviceOf(mounted)
	switch {
	case s.ID == savedID && !isSavedOneElsewhere:
		return RelationSame
	case s.ID != savedID && isSavedOneElsewhere && s.isIndependent && mounted.isIndependent:
		return RelationOther
	}
	return RelationUnknown
}

// AreIDsDifferent reports whether both file system IDs are known and differ.
func AreIDsDifferent(first, second uint64) bool { return first != 0 && second != 0 && first != second }
