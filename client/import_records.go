package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
)

// recordSet holds the records of one group and job that a check has fetched. The responses are from
// different moments, which is safe: each record takes part in the verdicts of all files, and the leader
// refuses an append because of any record at or after checkedOffset.
type recordSet struct {
	plan    *groupPlan
	records []importer.Record
	// byOffset has one response for each offset in records. An added ID is a second record at its offset.
	byOffset map[uint64]*api.ImportRecord
	// sentLookups keeps the files that share a name or a digest from fetching its records once each.
	sentLookups map[lookupKey]bool
	// checkedOffset is nil before the first response.
	checkedOffset *uint64
	// otherRunsEndOffset follows the last of the records that this run has not saved.
	otherRunsEndOffset uint64
}

type lookupKey struct{ name, source, digest string }

// checkedFile is one file within one check.
type checkedFile struct {
	*plannedFile
	verdict importer.Verdict
	// matches is the response to the file's latest query.
	matches []*api.ImportRecord
	// queriedDigest is that of the latest query, if isQueried.
	queriedDigest []byte
	isQueried     bool
}

// getDigest returns the digest of a file that was hashed, or that a record with its SHA-256 or ETag has supplied, or nil.
func (f *checkedFile) getDigest() []byte {
	if f.result.Digest != nil {
		return f.result.Digest
	}
	return f.verdict.Digest
}

// fetchMatches gets the records that steps 1 to 3 of the rule need. While the import
// keeps finding new files, the requests also have their lookups, which saves a round trip.
func (s *recordSet) fetchMatches(ctx context.Context, files []*checkedFile) error {
	for chunk := range slices.Chunk(files, api.MaxImportQueries) {
		if _, err := s.fetchChunk(ctx, chunk, !s.plan.expectsSavedFiles.Load()); err != nil {
			return err
		}
		s.plan.expectsSavedFiles.Store(!slices.ContainsFunc(chunk, func(f *checkedFile) bool { return len(f.matches) == 0 }))
	}
	return nil
}

// fetchCandidates gets the records that step 4 needs, and reports whether it has found any.
func (s *recordSet) fetchCandidates(ctx context.Context, files []*checkedFile) (hasNewRecords bool, err error) {
	for chunk := range slices.Chunk(files, api.MaxImportQueries) {
		hasRecords, err := s.fetchChunk(ctx, chunk, true)
		if err != nil {
			return false, err
		}
		hasNewRecords = hasNewRecords || hasRecords
	}
	return hasNewRecords, nil
}

// fetchChunk sends the queries and lookups of files that it has not sent before.
func (s *recordSet) fetchChunk(ctx context.Context, files []*checkedFile, sendsLookups bool) (hasNewRecords bool, err error) {
	request, recordCount := &api.CheckImportRequest{}, len(s.records)
	var queried []*checkedFile
	for _, file := range files {
		// Only the digest finds a record of cluster version 1.
		if digest := file.getDigest(); !file.isQueried || !bytes.Equal(digest, file.queriedDigest) {
			query := file.buildQuery()
			query.Digest, file.isQueried, file.queriedDigest = digest, true, digest
			queried, request.Files = append(queried, file), append(request.Files, query)
		}
		if sendsLookups {
			s.addLookups(request, file)
		}
	}
	err = s.send(ctx, request, queried)
	return len(s.records) > recordCount, err
}

func (s *recordSet) addLookups(request *api.CheckImportRequest, file *checkedFile) {
	add := func(key lookupKey) {
		if key != (lookupKey{}) && !s.sentLookups[key] {
			s.sentLookups[key] = true
			request.Lookups = append(request.Lookups, &api.ImportLookup{Name: []byte(key.name), Source: []byte(key.source), Digest: []byte(key.digest)})
		}
	}
	add(lookupKey{digest: string(file.getDigest())})
	// Without a job ID, a name raises doubt only in the status of an absent file.
	if s.plan.options.JobID == "" && !s.plan.isStatus() {
		return
	}
	// The matches include the latest record of the source, if it has any.
	if add(lookupKey{name: string(file.identity.Name)}); len(file.matches) > 0 {
		add(lookupKey{source: string(file.identity.Source)})
	}
}

// fetchVerdictRecords queries the record of each verdict that is not among the file's matches, as for a moved file.
// That renews the record, so that an ambiguous file never becomes a new one, and compares its metadata.
func (s *recordSet) fetchVerdictRecords(ctx context.Context, files []*checkedFile) error {
	files = selectFiles(files, func(f *checkedFile) bool {
		record := f.verdict.Record
		isNeeded := f.verdict.State == importer.StateDuplicate || record != nil && !s.plan.isDryRun
		return isNeeded && !slices.ContainsFunc(f.matches, func(match *api.ImportRecord) bool { return match.Result.GetOffset() == record.Offset })
	})
	for chunk := range slices.Chunk(files, api.MaxImportQueries) {
		request := &api.CheckImportRequest{}
		for _, file := range chunk {
			query := file.buildQuery()
			query.File = &api.ImportFile{Name: file.identity.Name, Source: file.identity.Source, CorrectsOffset: &file.verdict.Record.Offset}
			request.Files = append(request.Files, query)
		}
		if err := s.send(ctx, request, chunk); err != nil {
			return err
		}
	}
	return nil
}

// send adds the records of all pages of request. queried holds the files of its queries.
func (s *recordSet) send(ctx context.Context, request *api.CheckImportRequest, queried []*checkedFile) error {
	request.RenewsRecords = len(queried) > 0 && !s.plan.isDryRun
	for len(request.Files)+len(request.Lookups) > 0 {
		response, err := s.plan.query(ctx, request)
		if err != nil {
			return err
		}
		if s.checkedOffset == nil {
			s.checkedOffset = new(getCheckedOffset(response.Status))
		}
		for index, check := range response.Files {
			queried[index].matches = check.Matches
			s.addRecords(check.Matches)
		}
		s.addRecords(response.Candidates)
		s.plan.reportCheck(s.plan.checkCount == 1)
		request = &api.CheckImportRequest{Lookups: response.RemainingLookups}
	}
	return nil
}

// getCheckedOffset returns the offset below which the group has all of its import records.
// A restore installs them after it has appended their data.
func getCheckedOffset(status *api.GroupStatus) uint64 {
	if restore := status.GetRestore(); restore != nil && !restore.Finished {
		return 0
	}
	return status.GetNextOffset()
}

func (s *recordSet) addRecords(records []*api.ImportRecord) {
	for _, record := range records {
		offset := record.Result.GetOffset()
		switch known := s.byOffset[offset]; {
		case known == nil:
			s.byOffset[offset] = record
		case known.File.GetNameIsId() == record.File.GetNameIsId():
			continue
		}
		if s.records = append(s.records, importer.ReadRecord(offset, record.Digest, record.File)); record.File.GetRunId() != s.plan.runID {
			s.otherRunsEndOffset = max(s.otherRunsEndOffset, offset+1)
		}
	}
}
