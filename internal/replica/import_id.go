package replica

import (
	"bytes"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// A file that was saved without an ID can get one. The group then stores the name record that an import with that
// ID would have written, and the ID by the file's original offset. The file's earlier records stay.

func deriveAddedIDKey(jobID string, saved *pb.KeyRecord) []byte {
	return deriveNumericKey(keyKindImportAddedID, jobID, saved.ImportFile.GetOriginOffset(saved.Result.GetOffset()))
}

// IsAddedID reports whether record stores the ID that was added to a file of jobID.
func IsAddedID(jobID string, record *pb.KeyRecord) bool {
	return record.ImportFile.GetNameIsId() && bytes.Equal(record.KeyHash, deriveAddedIDKey(jobID, record))
}

// makeIDRecords returns the records that give saved the ID of request. They expire together with saved.
func makeIDRecords(request *importer.Request, saved *pb.KeyRecord) (records []*pb.KeyRecord) {
	file := saved.ImportFile.CloneVT()
	file.Name, file.NameIsId, file.Copy, file.SharesName = slices.Clone(request.File.Name), true, 0, false
	for _, hash := range [][]byte{deriveAddedIDKey(request.JobID, saved), deriveKey(keyKindImportName, request.JobID, file.Name)} {
		records = append(records, &pb.KeyRecord{
			KeyHash: hash, Digest: saved.Digest, MetadataHash: request.MetadataHash, TimeUnixMs: saved.TimeUnixMs,
			Result: &pb.AppendResult{Offset: saved.Result.GetOffset()}, Pinned: true, ImportFile: file,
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
		s.proposeCommand(p, makeKeyCommand(records))
	}
}

func makeKeyCommand(records []*pb.KeyRecord) *pb.Command {
	return &pb.Command{Kind: &pb.Command_AddImportId{AddImportId: &pb.KeyRecords{Keys: records}}}
}

// importIDRequest is the request of Set.AddImportID.
type importIDRequest struct {
	importer.Request
	offset uint64
	done   func(*api.Error)
}

// AddImportID implements api.ImportQuery.AddIdAtOffset.
func (s *Set) AddImportID(target Target, request importer.Request, offset uint64, done func(*api.Error)) {
	s.enqueueProposal(target, &proposal{request: &importIDRequest{cloneRequest(request), offset, done}, sizeBytes: len(request.JobID) + request.File.SizeVT()})
}

func (r *importIDRequest) complete(_ *replica, err *api.Error) { r.done(err) }

func (r *importIDRequest) sequence(s *sequencer, p *proposal) {
	if s.tail.Deleted {
		s.answerWhenCommitted(p, newDeletedError(s.getTarget()))
	} else if !s.leader.keys.queue.read.hasImportIndex {
		s.finishProposal(p, s.newUnindexedError())
	} else if records := r.planRecords(s.findLatestKey); records != nil {
		s.proposeIDRecords(p, records)
	} else {
		s.answerWhenCommitted(p, nil)
	}
}

// planRecords returns nil unless the file is a duplicate of the record at r.offset, which lacks its ID.
func (r *importIDRequest) planRecords(find keyFinder) []*pb.KeyRecord {
	// The offset names the file, so only the ID can match another one.
	file := &api.ImportFile{Name: r.File.Name, NameIsId: r.File.NameIsId, Source: r.File.Source, Aliases: r.File.Aliases, CorrectsOffset: &r.offset}
	c, row := newRecordCollector(find, r.JobID), r.MakeRow()
	c.addMatches(file)
	c.addKeyOnlyRecords(file, r.Digest)
	row.Name, row.Path, row.ListedPath, row.CorrectsOffset = "", "", "", &r.offset
	verdict := importer.Decide(importer.List{JobID: r.JobID, Rows: []importer.Row{row}}, c.listRecords())[0]
	if !verdict.AddsID || verdict.Record.Offset != r.offset {
		return nil
	}
	return makeIDRecords(&r.Request, c.getKey(r.offset))
}

func (r *importIDRequest) makeKeyQuery(*replica) func(keyFinder) {
	return func(find keyFinder) { r.planRecords(find) }
}
