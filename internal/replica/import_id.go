package replica

import (
	"bytes"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// A file that was saved without an ID can get one. The group then stores the key and the name
// record that an import with that ID would have written, and the ID by the file's original offset.
// The file's earlier records stay, so a list without IDs finds what it found before.

func (q ImportQuery) deriveAddedIDKey(saved *pb.KeyRecord) []byte {
	return deriveNumericKey(keyKindImportAddedID, q.JobID, saved.ImportFile.GetOriginOffset(saved.Result.GetOffset()))
}

// IsAddedID reports whether record stores the ID that was added to a file of jobID.
func IsAddedID(jobID string, record *pb.KeyRecord) bool {
	return record.ImportFile.GetNameIsId() && bytes.Equal(record.KeyHash, ImportQuery{JobID: jobID}.deriveAddedIDKey(record))
}

// findAddedID returns the record of the ID that was added to the file of saved, or nil. It is nil for a query without an ID.
func (q ImportQuery) findAddedID(find keyFinder, saved *pb.KeyRecord) *pb.KeyRecord {
	if !q.File.NameIsId || saved == nil || saved.ImportFile.GetNameIsId() {
		return nil
	}
	return find(q.deriveAddedIDKey(saved))
}

// excludeOtherIDs returns find without the records of the files that got another ID than q.File.
func (q ImportQuery) excludeOtherIDs(find keyFinder) keyFinder {
	return func(hash []byte) *pb.KeyRecord {
		saved := find(hash)
		if q.hasOtherAddedID(find, saved) {
			return nil
		}
		return saved
	}
}

// excludeIDs returns saved, which may be nil, unless it was saved with an ID or got another one, and q.File has an ID too.
// Two IDs are two files, whatever their source.
func (q ImportQuery) excludeIDs(find keyFinder, saved *pb.KeyRecord) *pb.KeyRecord {
	if q.hasOtherAddedID(find, saved) || q.File.NameIsId && saved.GetImportFile().GetNameIsId() {
		return nil
	}
	return saved
}

func (q ImportQuery) hasOtherAddedID(find keyFinder, saved *pb.KeyRecord) bool {
	added := q.findAddedID(find, saved)
	return added != nil && !bytes.Equal(added.ImportFile.GetName(), q.File.Name)
}

// findCorrectionWithInheritedID returns the latest record of the source of a file with a new ID, if that record is a correction
// that has another ID only through an earlier version. It may be this file's, saved at the former path of the file with that ID.
func (q ImportQuery) findCorrectionWithInheritedID(findAny keyFinder, byName *pb.KeyRecord) *pb.KeyRecord {
	if !q.File.NameIsId || byName != nil || len(q.File.Source) == 0 {
		return nil
	}
	saved := findAny(deriveKey(keyKindImportSource, q.JobID, q.File.Source))
	if q.hasOtherAddedID(findAny, saved) && q.lacksID(findAny, saved) {
		return saved
	}
	return nil
}

// findCopyWithoutID returns a record of name and q.Digest that has no other ID than q.File, or nil.
// It prefers the record of the file's inode to the first one from the index q.File.Copy on.
func (q ImportQuery) findCopyWithoutID(findAny keyFinder, name []byte) *pb.KeyRecord {
	if saved := q.findMovedFile(findAny, name); saved != nil {
		return saved
	}
	firstKey := api.FormatImportKey(q.JobID, name, q.Digest, q.File.Copy)
	// An ID that equals its file's name may have no key of its own, so the search must find that file too.
	isOwnName := bytes.Equal(name, q.File.Name)
	if isOwnName {
		q.copyCache = nil
	}
	if saved, isCached := q.copyCache[firstKey]; isCached {
		return saved
	}
	for copyIndex := q.File.Copy; ; copyIndex++ {
		saved := findAny(HashKey(api.FormatImportKey(q.JobID, name, q.Digest, copyIndex)))
		added := q.findAddedID(findAny, saved)
		isTaken := added != nil && (!isOwnName || !bytes.Equal(added.ImportFile.GetName(), name))
		if saved.GetImportFile().GetNameIsId() || isTaken || saved != nil && saved.Result.GetOffset() < q.minCopyOffset {
			continue
		}
		if q.copyCache != nil {
			q.copyCache[firstKey] = saved
		}
		return saved
	}
}

// isDecidedByID reports whether bySource, the latest record of the file's source, is irrelevant to a file with an ID.
// The source only finds the record from before the file got that ID.
func (q ImportQuery) isDecidedByID(find keyFinder, byName, bySource *pb.KeyRecord) bool {
	if bySource == nil || bySource.ImportFile.GetNameIsId() {
		return true
	}
	if !byName.GetImportFile().GetNameIsId() {
		return false
	}
	nameOffset, sourceOffset := byName.Result.GetOffset(), bySource.Result.GetOffset()
	if q.findAddedID(find, bySource) != nil {
		return nameOffset > sourceOffset
	}
	// The ID's own record serves as well as an equal one from another source, which may be another file's.
	if bytes.Equal(byName.Digest, bySource.Digest) && !bytes.Equal(byName.ImportFile.Source, q.File.Source) && q.JobID == "" {
		return true
	}
	// Within a job, an ID cannot pass to another file.
	isSameFile := bySource.ImportFile.GetOriginOffset(sourceOffset) == byName.ImportFile.GetOriginOffset(nameOffset) ||
		bySource.ImportFile.IsCorrection() && bySource.ImportFile.GetCorrectsOffset() == nameOffset
	return q.JobID != "" && !isSameFile
}

// lacksID reports whether the ID of q.File has yet to be stored for saved, which has the file's bytes.
func (q ImportQuery) lacksID(find keyFinder, saved *pb.KeyRecord) bool {
	if !q.File.NameIsId || saved.ImportFile.GetNameIsId() {
		return false
	}
	added := q.findAddedID(find, saved)
	return added == nil || added.Result.GetOffset() < saved.Result.GetOffset()
}

// makeIDRecords returns the records that give saved the ID of q.File. They expire together with saved.
func (q ImportQuery) makeIDRecords(find keyFinder, saved *pb.KeyRecord) []*pb.KeyRecord {
	file := saved.ImportFile.CloneVT()
	if file == nil {
		file = &api.ImportFile{}
	}
	file.Name, file.NameIsId, file.Copy, file.SharesName = slices.Clone(q.File.Name), true, q.File.Copy, false
	offset, nameHash := saved.Result.GetOffset(), deriveKey(keyKindImportName, q.JobID, file.Name)
	hashes := [][]byte{HashKey(api.FormatImportKey(q.JobID, file.Name, saved.Digest, file.Copy)), q.deriveAddedIDKey(saved)}
	// An equal file whose name is this ID keeps its key.
	if other := find(hashes[0]); other != nil && !other.ImportFile.GetNameIsId() && other.Result.GetOffset() != offset {
		hashes = hashes[1:]
	}
	// A later version of the name stays its latest. In a job, a record without an ID is another file, not a version.
	if latest := find(nameHash); latest.GetResult().GetOffset() <= offset || q.JobID != "" && !latest.ImportFile.GetNameIsId() {
		hashes = append(hashes, nameHash)
	}
	return q.makeAddedRecords(hashes, saved, file, nil)
}

// makeAddedRecords returns a record of saved with file and location for each of hashes.
func (q ImportQuery) makeAddedRecords(hashes [][]byte, saved *pb.KeyRecord, file *api.ImportFile, location *api.ImportLocation) (records []*pb.KeyRecord) {
	for _, hash := range hashes {
		records = append(records, &pb.KeyRecord{
			KeyHash: hash, Digest: saved.Digest, MetadataHash: q.MetadataHash, TimeUnixMs: saved.TimeUnixMs,
			Result: &pb.AppendResult{Offset: saved.Result.GetOffset()}, Pinned: true, ImportFile: file, ImportLocation: location,
		})
	}
	return records
}

// proposeIDRecords ignores the epoch and the seal, as every duplicate does.
func (s *sequencer) proposeIDRecords(p *proposal, records []*pb.KeyRecord) {
	if isRestoring(s.tail) {
		s.answerWhenCommitted(p, s.newRestoringError())
	} else if err := s.checkSpace(disk.SpaceWritesRefused, priorityImportsRefused); err != nil {
		s.finishProposal(p, err)
	} else if err := s.leader.commitStall.checkProgress(s.replica); err != nil {
		s.finishProposal(p, err)
	} else {
		s.proposeCommand(p, &pb.Command{Kind: &pb.Command_AddImportId{AddImportId: &pb.KeyRecords{Keys: records}}})
	}
}

// importIDRequest is the request of Set.AddImportID.
type importIDRequest struct {
	query  ImportQuery
	offset uint64
	done   func(*api.Error)
}

// AddImportID implements api.ImportQuery.AddIdAtOffset.
func (s *Set) AddImportID(target Target, query ImportQuery, offset uint64, done func(*api.Error)) {
	// The proposal can outlive the caller's request.
	query.JobID, query.File, query.Digest = strings.Clone(query.JobID), query.File.CloneVT(), slices.Clone(query.Digest)
	query.minCopyOffset = offset
	s.enqueueProposal(target, &proposal{request: &importIDRequest{query, offset, done}, sizeBytes: len(query.JobID) + query.File.SizeVT()})
}

func (r *importIDRequest) complete(_ *replica, err *api.Error) { r.done(err) }

func (r *importIDRequest) sequence(s *sequencer, p *proposal) {
	if s.tail.Deleted {
		s.answerWhenCommitted(p, newDeletedError(s.getTarget()))
	} else if records := r.planRecords(s.findKey); records != nil {
		s.proposeIDRecords(p, records)
	} else {
		s.answerWhenCommitted(p, nil)
	}
}

// planRecords returns nil unless the record at r.offset lacks the ID or the location.
func (r *importIDRequest) planRecords(find keyFinder) []*pb.KeyRecord {
	records := r.planIDRecords(find)
	checked, _ := r.query.check(find)
	moved, _ := r.query.checkFingerprint(find)
	for _, saved := range []*pb.KeyRecord{checked, moved} {
		if saved != nil && saved.Result.GetOffset() == r.offset && r.query.lacksLocation(find, saved) {
			return append(records, r.query.makeLocationRecords(saved)...)
		}
	}
	return records
}

func (r *importIDRequest) planIDRecords(find keyFinder) []*pb.KeyRecord {
	saved, check := r.query.check(find)
	if check.State == api.ImportCheck_STATE_MISSING || check.State == api.ImportCheck_STATE_OTHER_SOURCE && saved.Result.GetOffset() != r.offset {
		if saved, check = r.query.checkFingerprint(find); !bytes.Equal(saved.GetDigest(), r.query.Digest) {
			return nil
		}
	}
	if !check.GetLacksId() || saved.Result.GetOffset() != r.offset {
		return nil
	}
	return r.query.makeIDRecords(find, saved)
}

func (r *importIDRequest) makeKeyQuery() func(keyFinder) {
	return func(find keyFinder) { r.planRecords(find) }
}
