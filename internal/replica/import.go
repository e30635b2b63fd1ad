package replica

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file applies the rule of internal/importer to the append of one file.

const (
	// maxScanMarkCount bounds Set.scanMarks.
	maxScanMarkCount = 1 << 14
	// minMarkedScanLength is the number of records that a scan must pass to get a mark.
	minMarkedScanLength = 2
	// maxFingerprintScanLength bounds the records that findRecordWithoutFingerprint reads, which keeps the appends of equal files linear.
	maxFingerprintScanLength = 256
)

// scanKey identifies the search for the records of other runs that one run repeats for each of its files with a term.
type scanKey struct {
	groupID, raftTerm, jobHash, runID, checkedOffset uint64
	term                                             logstore.KeyTerm
	// hasID is set if the file has an ID. A record with that ID is among its matches, and one with another raises no doubt.
	hasID bool
}

// doubtScan is one such search. No record through clearSequence matters to it, which keeps the appends of equal names or bytes linear.
type doubtScan struct {
	scanKey
	clearSequence uint64
}

// importDecision is the decision on the append of a file.
type importDecision struct {
	importer.Request
	// scans is empty without a CheckedOffset.
	scans []doubtScan
}

// cloneRequest returns a request that uses no memory of the caller's, which may be reused before a read has run.
func cloneRequest(request importer.Request) importer.Request {
	request.JobID, request.File, request.Digest = strings.Clone(request.JobID), request.File.CloneVT(), slices.Clone(request.Digest)
	if request.CheckedOffset != nil {
		request.CheckedOffset = new(*request.CheckedOffset)
	}
	return request
}

var emptyDigest = api.ComputeDigest(nil)

func (a *Append) newImportDecision(r *replica) *importDecision {
	d := &importDecision{Request: importer.Request{
		JobID: a.Batch.JobId, File: a.Options.ImportFile, Digest: a.Batch.Digest, MetadataHash: a.Batch.MetadataHash, CheckedOffset: a.Options.CheckedOffset,
		HasUncheckedDigest: a.Options.HasUncheckedDigest,
	}}
	d.planScans(scanKey{groupID: r.log.GroupID(), raftTerm: r.raft.GetTerm()}, r.set.scanMarks)
	return d
}

// planScans sets d.scans. key identifies the leadership.
func (d *importDecision) planScans(key scanKey, marks map[scanKey]uint64) {
	if d.CheckedOffset == nil {
		return
	}
	file := d.File
	key.jobHash, key.runID, key.hasID = xxh3.HashString(d.JobID), file.RunId, file.NameIsId
	addScan := func(term logstore.KeyTerm) {
		if key.term, key.checkedOffset = term, *d.CheckedOffset; d.HasUncheckedDigest && term.Kind == logstore.TermDigest {
			key.checkedOffset = 0
		}
		d.scans = append(d.scans, doubtScan{key, marks[key]})
	}
	c := recordCollector{jobID: d.JobID}
	if !slices.Equal(d.Digest, emptyDigest) {
		addScan(makeTerm(logstore.TermDigest, d.Digest))
	}
	if d.JobID != "" {
		addScan(c.makeNameTerm(logstore.TermHistory, file.Name))
	}
	if d.JobID != "" && len(file.Source) > 0 {
		addScan(c.makeSourceTerm(file.Source))
	}
}

// decide returns the verdict and the records on which it rests. It advances the clearSequence of d.scans.
func (d *importDecision) decide(find keyFinder) (importer.Verdict, *recordCollector) {
	c := newRecordCollector(find, d.JobID)
	c.addMatches(d.File)
	if d.CheckedOffset == nil {
		// A duplicate by its path or ID needs no further record.
		if verdict := importer.DecideCommit(d.Request, c.listRecords()); verdict.State == importer.StateDuplicate && verdict.Record.Path != "" && !d.File.IsCorrection() {
			return verdict, c
		}
		c.addNarrowCandidates(d.File, d.findDigest(c))
		return d.refuseRenamedFile(c, importer.DecideCommit(d.Request, c.listRecords())), c
	}
	c.addKeyOnlyRecords(d.File, d.Digest)
	for index := range d.scans {
		if d.addUncheckedRecords(c, &d.scans[index]) {
			break
		}
	}
	return importer.DecideCommit(d.Request, c.listRecords()), c
}

// refuseRenamedFile covers the importer of release a8ff57eb, the only one that sends EntryFingerprint. It relied on the
// leader to recognize a renamed file, and would now save that again. The fingerprint can only turn a save into a refusal.
func (d *importDecision) refuseRenamedFile(c *recordCollector, verdict importer.Verdict) importer.Verdict {
	if verdict.State != importer.StateSave || verdict.Record != nil || d.File.EntryFingerprint == 0 {
		return verdict
	}
	saved, digest := c.find.get(deriveNumericKey(keyKindImportFingerprint, d.JobID, d.File.EntryFingerprint)), d.findDigest(c)
	if saved == nil || len(digest) > 0 && !slices.Equal(saved.Digest, digest) {
		saved = d.findRecordWithoutFingerprint(c, digest)
	}
	switch {
	case saved == nil || saved.ImportFile.RunId == d.File.RunId || saved.ImportFile.NameIsId && d.File.NameIsId:
		return verdict
	case len(digest) == 0:
		return importer.Verdict{State: importer.StateNeedsDigest}
	}
	c.add(saved)
	verdict = importer.Verdict{State: importer.StateAmbiguous, Cause: importer.CauseEqualBytes, Record: new(readImportRecord(saved))}
	if d.File.HasHardLinks || saved.ImportFile.EntryFingerprint == 0 {
		verdict.State = importer.StateConflict // It may be another file, which --skip-ambiguous must not drop.
	}
	return verdict
}

// findRecordWithoutFingerprint returns a local file with digest that a later importer has saved in the job, or nil.
func (d *importDecision) findRecordWithoutFingerprint(c *recordCollector, digest []byte) *pb.KeyRecord {
	if len(digest) == 0 || slices.Equal(digest, emptyDigest) {
		return nil
	}
	readCount := 0
	for key := range c.find.list(makeTerm(logstore.TermDigest, digest), math.MaxUint64) {
		file := key.ImportFile
		if file.RunId != 0 && file.EntryFingerprint == 0 && bytes.HasPrefix(file.Source, []byte("/")) && (!file.NameIsId || !d.File.NameIsId) && key.IsImportKey(d.JobID) {
			return key
		}
		if readCount++; readCount == maxFingerprintScanLength {
			break
		}
	}
	return nil
}

// findDigest returns the request's digest, or else that of a collected record with its SHA-256, or nil.
func (d *importDecision) findDigest(c *recordCollector) []byte {
	if len(d.Digest) > 0 || len(d.File.Sha256) == 0 {
		return d.Digest
	}
	c.add(c.find.get(deriveKey(keyKindImportName, d.JobID, d.File.Name)))
	for _, key := range c.keys {
		if slices.Equal(key.ImportFile.Sha256, d.File.Sha256) {
			return key.Digest
		}
	}
	return nil
}

// addUncheckedRecords collects the records of scan that other runs have saved since the checked offset.
// It stops early, and returns true, once the collected records decide against a save.
func (d *importDecision) addUncheckedRecords(c *recordCollector, scan *doubtScan) (isDecided bool) {
	var latestSequence, passedCount, addedCount uint64
	for key := range c.find.list(scan.term, math.MaxUint64) {
		isChecked := key.Result.GetOffset() < scan.checkedOffset
		if key.Result.GetSequence() <= scan.clearSequence || isChecked && !key.ImportFile.GetNameIsId() ||
			isChecked && c.isOfJob(scan.term, key) && !c.isAddedID(key) {
			break
		}
		latestSequence = max(latestSequence, key.Result.GetSequence())
		if isChecked || scan.runID != 0 && key.ImportFile.GetRunId() == scan.runID || scan.hasID && key.ImportFile.GetNameIsId() || !c.isOfJob(scan.term, key) {
			passedCount++
			continue
		}
		c.add(key)
		if addedCount++; bits.OnesCount64(addedCount) == 1 && importer.DecideCommit(d.Request, c.listRecords()).State != importer.StateSave {
			return true
		}
	}
	if addedCount == 0 && passedCount >= minMarkedScanLength {
		scan.clearSequence = latestSequence
	}
	return false
}

func (s *Set) saveScanMarks(scans []doubtScan) {
	for _, scan := range scans {
		if scan.clearSequence == 0 {
			continue
		}
		if s.scanMarks == nil || len(s.scanMarks) == maxScanMarkCount {
			s.scanMarks = map[scanKey]uint64{}
		}
		s.scanMarks[scan.scanKey] = scan.clearSequence
	}
}

func (r *replica) newUnindexedError() *api.Error {
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s, the leader of group %s, is indexing its import records after an upgrade, which pauses while its disk is full",
		r.set.getOwnAddress(), r.getTarget())
}

// makeImportQuery returns the lookups of resolveImport.
func (a *Append) makeImportQuery(r *replica) func(keyFinder) {
	d := a.newImportDecision(r)
	d.Request = cloneRequest(d.Request)
	return func(find keyFinder) {
		if verdict, c := d.decide(find); verdict.State != importer.StateSave {
			listDueBlocks(find, c.keys, math.MaxInt64)
		}
	}
}

// resolveImport returns the record of which the file is a duplicate, or nil. For a new record it completes a.Batch.ImportFile.
func (a *Append) resolveImport(s *sequencer) (*pb.KeyRecord, *api.Error) {
	if !s.leader.keys.queue.read.hasImportIndex {
		return nil, s.newUnindexedError()
	}
	if offset := a.Options.GetCheckedOffset(); offset > s.tail.NextOffset {
		return nil, s.newRangeError(api.Code_CODE_INVALID_ARGUMENT, "ends at offset %d, before checked_offset %d", s.tail.NextOffset, offset)
	}
	d := a.newImportDecision(s.replica)
	verdict, c := d.decide(s.findLatestKey)
	s.set.saveScanMarks(d.scans)
	if verdict.State == importer.StateSave {
		setEarlierVersion(a.Batch, &verdict)
		return nil, nil
	}
	s.proposeRenewal(listDueBlocks(c.find, c.keys, s.now.unixMs))
	if verdict.State != importer.StateDuplicate {
		row := d.MakeRow()
		return nil, api.Refusedf(api.Code_CODE_KEY_CONFLICT, "%s", verdict.DescribeRefusal(d.JobID, &row))
	}
	key := c.getKey(verdict.Record.Offset)
	if verdict.AddsID {
		a.idRecords = makeIDRecords(&d.Request, key)
	}
	return key, nil
}

// setEarlierVersion stores which version the batch supersedes, if any. Without a job ID, a next version corrects nothing.
func setEarlierVersion(batch *pb.Batch, verdict *importer.Verdict) {
	file := batch.ImportFile
	if file.OriginalOffset, file.CorrectsOffset = nil, nil; verdict.Record == nil {
		return
	}
	if file.OriginalOffset = new(verdict.OriginalOffset); batch.JobId != "" {
		file.CorrectsOffset = new(verdict.Record.Offset)
	}
}
