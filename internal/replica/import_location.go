package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// A saved file can get another path or another inode. The group stores one location for each record: where an import
// last reported it. Two further key records index that location by its path and by its inode, and count only while it is
// the last one. A location replaces none of the file's other key records, and never makes an append a duplicate.

// The first byte of the name of a keyKindImportLocation key says what follows.
const (
	locationByOffset byte = iota
	locationBySource
	locationByFingerprint
)

func deriveNumericLocationKey(jobID string, kind byte, number uint64) []byte {
	return deriveKey(keyKindImportLocation, jobID, binary.BigEndian.AppendUint64([]byte{kind}, number))
}

func (q ImportQuery) deriveSourceLocationKey() []byte {
	return deriveKey(keyKindImportLocation, q.JobID, append([]byte{locationBySource}, q.File.Source...))
}

func (q ImportQuery) deriveInodeLocationKey() []byte {
	return deriveNumericLocationKey(q.JobID, locationByFingerprint, q.File.EntryFingerprint)
}

// IsLastLocation reports whether record stores the last location of a file of jobID.
func IsLastLocation(jobID string, record *pb.KeyRecord) bool {
	return record.ImportLocation != nil && bytes.Equal(record.KeyHash, deriveNumericLocationKey(jobID, locationByOffset, record.Result.GetOffset()))
}

// IsInodeLocation reports whether record is the latest location with its inode in jobID. It outlasts the last location that it indexes.
func IsInodeLocation(jobID string, record *pb.KeyRecord) bool {
	location := record.ImportLocation
	return location != nil && bytes.Equal(record.KeyHash, deriveNumericLocationKey(jobID, locationByFingerprint, location.EntryFingerprint))
}

// findLastLocation returns nil if saved is nil or has no stored location.
func (q ImportQuery) findLastLocation(find keyFinder, saved *pb.KeyRecord) *api.ImportLocation {
	if saved == nil {
		return nil
	}
	return find(deriveNumericLocationKey(q.JobID, locationByOffset, saved.Result.GetOffset())).GetImportLocation()
}

// findByLocation returns the record whose last location has the path or inode of hash, or nil. latest, which
// may be nil, is the latest record that was saved from that path or inode, and outdates an earlier location.
func (q ImportQuery) findByLocation(find keyFinder, hash []byte, latest *pb.KeyRecord) *pb.KeyRecord {
	saved := q.excludeIDs(find, find(hash))
	if saved == nil || latest.GetResult().GetSequence() > saved.Result.GetSequence() || !saved.ImportLocation.EqualVT(q.findLastLocation(find, saved)) {
		return nil
	}
	return saved
}

// findByFormerLocation returns the record that was once reported for the inode and bytes of a file without an ID, or nil.
// Another location has replaced that one, so the importer treats the file as ambiguous instead of saving it again.
func (q ImportQuery) findByFormerLocation(find keyFinder) *pb.KeyRecord {
	saved := find(q.deriveInodeLocationKey())
	if saved == nil || q.File.NameIsId || len(q.Digest) > 0 && !bytes.Equal(saved.Digest, q.Digest) {
		return nil
	}
	return saved
}

// describeLocation sets check.LastLocation, LacksLocation and SupersededByOffset. saved is the record of check, or nil.
func (q ImportQuery) describeLocation(find keyFinder, saved *pb.KeyRecord, check *api.ImportCheck) {
	if saved != nil && q.File.EntryFingerprint != 0 {
		check.LastLocation, check.LacksLocation = q.findLastLocation(find, saved), q.lacksLocation(find, saved)
		if latest := q.findLaterCorrection(find, saved); latest != nil && check.State == api.ImportCheck_STATE_OTHER_SOURCE {
			check.SupersededByOffset = new(latest.Result.GetOffset())
		}
		if q.findSupersedingCorrection(find, saved) != nil {
			check.LastLocation = &api.ImportLocation{} // It matches no file, so the importer accepts none as moved.
		}
	}
}

// findOtherVersion returns the latest correction of saved, if saved has the file's bytes and the correction has others. saved may be nil.
func (q ImportQuery) findOtherVersion(find keyFinder, saved *pb.KeyRecord) *pb.KeyRecord {
	if q.JobID == "" || saved == nil || !bytes.Equal(saved.Digest, q.Digest) {
		return nil
	}
	if latest := q.findLatestVersion(find, saved); !bytes.Equal(latest.Digest, q.Digest) {
		return latest
	}
	return nil
}

// findLaterCorrection is findOtherVersion, but also finds a correction that has the file's name and the source of saved, and another original offset.
// An importer saves such a correction if it sees the file of saved at its last path. Under a shared name it counts as another file.
func (q ImportQuery) findLaterCorrection(find keyFinder, saved *pb.KeyRecord) *pb.KeyRecord {
	if latest := q.findOtherVersion(find, saved); latest != nil {
		return latest
	}
	source := saved.GetImportFile().GetSource()
	if q.JobID == "" || q.File.NameIsId || q.File.SharesName || len(source) == 0 || !bytes.Equal(saved.Digest, q.Digest) {
		return nil
	}
	atSource := find(deriveKey(keyKindImportSource, q.JobID, source))
	if file := atSource.GetImportFile(); !file.IsCorrection() || !bytes.Equal(file.Name, q.File.Name) || atSource.Result.GetOffset() <= q.findLatestVersion(find, saved).Result.GetOffset() {
		return nil
	}
	if latest := q.findLatestVersion(find, atSource); !bytes.Equal(latest.Digest, q.Digest) {
		return latest
	}
	return nil
}

// findSupersedingCorrection is findOtherVersion, but returns nil if the file's inode was last reported
// with these bytes, because the correction may then be a new file at the former path.
func (q ImportQuery) findSupersedingCorrection(find keyFinder, saved *pb.KeyRecord) *pb.KeyRecord {
	latest := q.findOtherVersion(find, saved)
	if latest == nil || bytes.Equal(q.findByFingerprint(find).GetDigest(), q.Digest) {
		return nil
	}
	return latest
}

// findCorrectionByLastPath is findSupersedingCorrection for the record whose last path is that of a file without an ID. The job has saved no file from that path.
func (q ImportQuery) findCorrectionByLastPath(find keyFinder) *pb.KeyRecord {
	if q.JobID == "" || q.File.NameIsId || q.File.EntryFingerprint == 0 {
		return nil
	}
	return q.findSupersedingCorrection(find, q.findByLocation(find, q.deriveSourceLocationKey(), nil))
}

func (q ImportQuery) makeLocation() *api.ImportLocation {
	return &api.ImportLocation{Source: q.File.Source, Fingerprint: q.File.Fingerprint, EntryFingerprint: q.File.EntryFingerprint, FileSystemId: q.File.FileSystemId}
}

// lacksLocation reports whether the file has the bytes of saved, and a path or inode that has yet to be stored for it.
func (q ImportQuery) lacksLocation(find keyFinder, saved *pb.KeyRecord) bool {
	file := saved.ImportFile
	if q.File.EntryFingerprint == 0 || q.File.HasHardLinks || len(q.File.Source) == 0 || len(file.GetSource()) == 0 || !bytes.Equal(saved.Digest, q.Digest) {
		return false
	}
	last := q.findLastLocation(find, saved)
	if last == nil && bytes.Equal(file.Source, q.File.Source) && (file.Fingerprint == 0 || file.Fingerprint == q.File.Fingerprint) &&
		(file.EntryFingerprint == 0 || file.EntryFingerprint == q.File.EntryFingerprint) {
		return false
	}
	bySource := find(deriveKey(keyKindImportSource, q.JobID, q.File.Source))
	byInode := find(deriveNumericKey(keyKindImportFingerprint, q.JobID, q.File.EntryFingerprint))
	atSource, atInode := find(q.deriveSourceLocationKey()), find(q.deriveInodeLocationKey())
	// A file without a size has not been opened, so its SHA-256 is no evidence that an inode has new bytes.
	if known := q.preferSameBytes(atInode, byInode); q.File.SizeBytes == nil && known != nil && !bytes.Equal(known.Digest, q.Digest) {
		return false
	}
	isIndexed := func(indexed, latest *pb.KeyRecord) bool {
		return indexed.GetResult().GetOffset() == saved.Result.GetOffset() && indexed.GetResult().GetSequence() > latest.GetResult().GetSequence()
	}
	return !last.EqualVT(q.makeLocation()) || !isIndexed(atSource, bySource) || !isIndexed(atInode, byInode)
}

// makeLocationRecords returns the records that make the file's location the last one of saved. They expire together with saved.
func (q ImportQuery) makeLocationRecords(saved *pb.KeyRecord) []*pb.KeyRecord {
	hashes := [][]byte{deriveNumericLocationKey(q.JobID, locationByOffset, saved.Result.GetOffset()), q.deriveSourceLocationKey(), q.deriveInodeLocationKey()}
	return q.makeAddedRecords(hashes, saved, saved.ImportFile, q.makeLocation())
}
