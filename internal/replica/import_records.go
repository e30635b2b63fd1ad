package replica

import (
	"bytes"
	"math"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// recordCollector gathers the records of one job that the rule in internal/importer needs. It decides nothing.
type recordCollector struct {
	find  keyFinder
	jobID string
	// keys holds the collected records. One from cluster version 1 is a copy that has an ImportFile.
	keys []*pb.KeyRecord
	// identities holds the identity of each of keys.
	identities map[recordIdentity]bool
}

// recordIdentity tells the record of a file from that of the ID which was added to it.
type recordIdentity struct {
	offset uint64
	hasID  bool
}

func newRecordCollector(find keyFinder, jobID string) *recordCollector {
	return &recordCollector{find: find, jobID: jobID, identities: map[recordIdentity]bool{}}
}

func readImportRecord(key *pb.KeyRecord) importer.Record {
	record := importer.ReadRecord(key.Result.GetOffset(), key.Digest, key.ImportFile)
	record.MetadataHash = key.MetadataHash
	return record
}

func (c *recordCollector) listRecords() []importer.Record {
	records := make([]importer.Record, len(c.keys))
	for index, key := range c.keys {
		records[index] = readImportRecord(key)
	}
	return records
}

// getKey returns the key record of the file at offset, which must have been collected. It prefers that of the append to that of an added ID.
func (c *recordCollector) getKey(offset uint64) (found *pb.KeyRecord) {
	for _, key := range c.keys {
		if key.Result.GetOffset() == offset && (found == nil || !key.ImportFile.NameIsId) {
			found = key
		}
	}
	return found
}

func (c *recordCollector) makeNameTerm(kind logstore.TermKind, name []byte) logstore.KeyTerm {
	return makeTerm(kind, deriveKey(keyKindImportName, c.jobID, name))
}

func (c *recordCollector) makeSourceTerm(source []byte) logstore.KeyTerm {
	return makeTerm(logstore.TermHistory, deriveKey(keyKindImportSource, c.jobID, source))
}

func (c *recordCollector) hashFileKey(name, digest []byte, copyIndex uint32) []byte {
	return HashKey(api.FormatImportKey(c.jobID, name, digest, copyIndex))
}

// isOfJob reports whether key, which term has selected, belongs to the job.
func (c *recordCollector) isOfJob(term logstore.KeyTerm, key *pb.KeyRecord) bool {
	return term.Kind <= logstore.TermWithID || key.IsImportKey(c.jobID)
}

// isAddedID reports whether key stores the ID of an earlier append. Its sequence then says nothing about its offset.
func (c *recordCollector) isAddedID(key *pb.KeyRecord) bool {
	if !key.ImportFile.GetNameIsId() {
		return false
	}
	added := c.find.get(deriveAddedIDKey(c.jobID, key))
	return added != nil && added.Result.GetOffset() >= key.Result.GetOffset()
}

// add collects key, the added ID of its file, its file's current version and last version with an ID, and the versions that link them.
func (c *recordCollector) add(key *pb.KeyRecord) {
	if key.GetImportFile() == nil {
		return
	}
	identity := recordIdentity{key.Result.GetOffset(), key.ImportFile.NameIsId}
	if c.identities[identity] {
		return
	}
	c.identities[identity], c.keys = true, append(c.keys, key)
	c.add(c.find.get(deriveAddedIDKey(c.jobID, key)))
	if c.isAddedID(key) {
		c.addLatest(logstore.MakeOffsetTerm(logstore.TermOffset, identity.offset))
	}
	c.addSuccessors(identity.offset)
	if earlierOffset := readImportRecord(key).EarlierOffset; earlierOffset != nil {
		c.addLatest(logstore.MakeOffsetTerm(logstore.TermOffset, *earlierOffset))
		c.addSuccessors(*earlierOffset) // The earlier version may have expired.
	}
}

func (c *recordCollector) addSuccessors(offset uint64) {
	if c.addLatest(logstore.MakeOffsetTerm(logstore.TermSuccessor, offset)) {
		c.addLatest(logstore.MakeOffsetTerm(logstore.TermSuccessorWithID, offset))
	}
}

// addLatest collects the job's last append with term, and reports whether there is one.
func (c *recordCollector) addLatest(term logstore.KeyTerm) bool {
	return c.addLatestRecords(term, 1) > 0
}

// addLatestRecords collects the job's last maxCount appends with term, and returns their number.
func (c *recordCollector) addLatestRecords(term logstore.KeyTerm, maxCount uint64) (count uint64) {
	for key := range c.find.list(term, math.MaxUint64) {
		if !c.isOfJob(term, key) {
			continue
		}
		if c.add(key); !c.isAddedID(key) {
			if count++; count == maxCount {
				break
			}
		}
	}
	return count
}

// addMatches collects the records for steps 1 to 3 of the rule.
func (c *recordCollector) addMatches(file *api.ImportFile) {
	if len(file.Source) > 0 {
		c.addLatest(c.makeSourceTerm(file.Source))
		c.addLatest(c.makeNameTerm(logstore.TermWithoutPath, file.Name))
	} else if !importer.ReadRecord(0, nil, file).IsKeyOnly {
		c.addLatestNamed(file.Name)
	}
	if file.NameIsId {
		c.addLatest(c.makeNameTerm(logstore.TermWithID, file.Name))
	}
	if len(file.ListedPath) > 0 {
		c.addLatest(makeTerm(logstore.TermListedPath, pb.HashKey(file.ListedPath)))
	}
	if file.CorrectsOffset != nil {
		c.addLatest(logstore.MakeOffsetTerm(logstore.TermOffset, *file.CorrectsOffset))
	}
}

// addLatestNamed collects the last append under name that more than its key identifies.
func (c *recordCollector) addLatestNamed(name []byte) {
	if len(name) == 0 {
		return // Each such record is key-only, or has a source.
	}
	for key := range c.find.list(c.makeNameTerm(logstore.TermHistory, name), math.MaxUint64) {
		if readImportRecord(key).IsKeyOnly {
			continue
		}
		if c.add(key); !c.isAddedID(key) {
			return
		}
	}
}

// addKeyOnlyRecords collects the records with digest and a name of file that only their key identifies.
func (c *recordCollector) addKeyOnlyRecords(file *api.ImportFile, digest []byte) {
	if len(digest) == 0 || c.find(makeTerm(logstore.TermKeyOnlyDigest, digest), math.MaxUint64) == nil {
		return
	}
	names, row := slices.Clone(file.Aliases), importer.Row{Name: string(file.Name), Path: string(file.Source)}
	for name := range row.ListNames() {
		names = append(names, []byte(name))
	}
	for _, name := range names {
		for copyIndex := uint32(0); ; copyIndex++ {
			// Another file may have taken the index 0.
			if !c.addKeyOnlyRecord(name, digest, copyIndex) && copyIndex > 0 {
				break
			}
		}
	}
}

func (c *recordCollector) addKeyOnlyRecord(name, digest []byte, copyIndex uint32) (isFound bool) {
	key := c.find(makeTerm(logstore.TermKeyOnly, c.hashFileKey(name, digest, copyIndex)), math.MaxUint64)
	if key != nil && key.ImportFile == nil && bytes.Equal(key.Digest, digest) {
		key = key.CloneVT()
		key.ImportFile = &api.ImportFile{Name: name, Copy: copyIndex, SharesName: true}
	}
	c.add(key)
	return key != nil
}

// addEqualRecords collects the last maxCount records of one key, and returns their number.
func (c *recordCollector) addEqualRecords(name, digest []byte, copyIndex uint32, maxCount uint64) uint64 {
	hash := c.hashFileKey(name, digest, copyIndex)
	count := c.addLatestRecords(makeTerm(logstore.TermHistory, hash), maxCount)
	if c.addKeyOnlyRecord(name, digest, copyIndex) {
		return max(count, 1)
	}
	return count
}

// addIntersection collects the records with both terms. It alternates between their lists, so it costs as much as the shorter one.
func (c *recordCollector) addIntersection(first, second logstore.KeyTerm, hasBoth func(*pb.KeyRecord) bool) {
	terms, maxSequences := [2]logstore.KeyTerm{first, second}, [2]uint64{math.MaxUint64, math.MaxUint64}
	for side := 0; ; side = 1 - side {
		key := c.find(terms[side], maxSequences[side])
		if key == nil {
			return
		}
		if maxSequences[side] = key.Result.GetSequence() - 1; hasBoth(key) && c.isOfJob(terms[side], key) {
			c.add(key)
		}
	}
}

// maxEqualRecordCount bounds the records of one key beyond those that a request explains. The first of them already prevents a save.
const maxEqualRecordCount = 8

// addNarrowCandidates collects the records for step 4 of a request without a checked offset.
// Its cost does not grow with the number of equal files, unless they were saved by both kinds of importer or the file has an ID.
func (c *recordCollector) addNarrowCandidates(file *api.ImportFile, digest []byte) {
	if !file.SharesName && file.Copy == 0 {
		c.addLatestNamed(file.Name)
	}
	if len(file.Source) > 0 && len(digest) > 0 {
		c.addIntersection(c.makeSourceTerm(file.Source), makeTerm(logstore.TermDigest, digest), func(key *pb.KeyRecord) bool {
			return bytes.Equal(key.ImportFile.Source, file.Source) && bytes.Equal(key.Digest, digest)
		})
	}
	for index, name := range append([][]byte{file.Name}, file.Aliases...) {
		if len(digest) == 0 {
			c.add(c.find.get(deriveKey(keyKindImportName, c.jobID, name)))
			continue
		}
		maxCount, copyCount := uint64(maxEqualRecordCount), uint64(1)
		if file.NameIsId {
			maxCount, copyCount = math.MaxUint64, math.MaxUint32 // Any of them may have another ID.
		} else if index == 0 {
			maxCount += uint64(file.Copy)
			c.addEqualRecords(name, digest, file.Copy, maxEqualRecordCount)
		}
		for copyIndex := uint32(0); uint64(copyIndex) < copyCount; copyIndex++ {
			count := c.addEqualRecords(name, digest, copyIndex, maxCount)
			if count == 0 {
				break
			}
			// An importer with a checked offset saves all equal files with the index 0.
			if count > 1 {
				copyCount = max(copyCount, uint64(file.Copy))
			}
		}
	}
}
