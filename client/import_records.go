package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
)

// maxConcurrentQueries bounds the requests of one group, so that a group with most of the files does not wait for each round trip.
const maxConcurrentQueries = 8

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
	// checkedOffset is the lowest of all responses, and nil before the first response.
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
	// The first request finds the leader for the others.
	for batchSize := api.MaxImportQueries; len(files) > 0; batchSize = maxConcurrentQueries * api.MaxImportQueries {
		batch := files[:min(batchSize, len(files))]
		if err := s.fetchBatch(ctx, batch, !s.plan.expectsSavedFiles.Load()); err != nil {
			return err
		}
		s.plan.expectsSavedFiles.Store(!slices.ContainsFunc(batch, func(f *checkedFile) bool { return len(f.matches) == 0 }))
		files = files[len(batch):]
	}
	return nil
}

// fetchCandidates gets the records that step 4 needs, and reports whether it has found any.
func (s *recordSet) fetchCandidates(ctx context.Context, files []*checkedFile) (hasNewRecords bool, err error) {
	recordCount := len(s.records)
	for batch := range slices.Chunk(files, maxConcurrentQueries*api.MaxImportQueries) {
		if err := s.fetchBatch(ctx, batch, true); err != nil {
			return false, err
		}
	}
	return len(s.records) > recordCount, nil
}

// fetchBatch sends the queries and lookups of files that it has not sent before.
func (s *recordSet) fetchBatch(ctx context.Context, files []*checkedFile, sendsLookups bool) error {
	var requests []*api.CheckImportRequest
	var queried []*checkedFile
	for chunk := range slices.Chunk(files, api.MaxImportQueries) {
		request := &api.CheckImportRequest{}
		for _, file := range chunk {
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
		requests = append(requests, request)
	}
	return s.send(ctx, queried, requests...)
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
		if err := s.send(ctx, chunk, request); err != nil {
			return err
		}
	}
	return nil
}

// send adds the records of all pages of requests. queried holds the files of their queries, in order.
func (s *recordSet) send(ctx context.Context, queried []*checkedFile, requests ...*api.CheckImportRequest) error {
	for {
		requests = slices.DeleteFunc(requests, func(request *api.CheckImportRequest) bool { return len(request.Files)+len(request.Lookups) == 0 })
		if len(requests) == 0 {
			return nil
		}
		for _, request := range requests {
			request.RenewsRecords = len(request.Files) > 0 && !s.plan.isDryRun
		}
		responses, err := s.plan.query(ctx, requests...)
		if err != nil {
			return err
		}
		for index, response := range responses {
			if offset := getCheckedOffset(response.Status); s.checkedOffset == nil || offset < *s.checkedOffset {
				s.checkedOffset = &offset
			}
			for _, check := range response.Files {
				queried[0].matches, queried = check.Matches, queried[1:]
				s.addRecords(check.Matches)
			}
			s.addRecords(response.Candidates)
			requests[index] = &api.CheckImportRequest{Lookups: response.RemainingLookups}
		}
		s.plan.reportCheck(s.plan.checkCount == 1)
	}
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
