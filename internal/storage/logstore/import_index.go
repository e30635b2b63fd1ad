package logstore

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
)

// The import index finds the key records of imported files by a KeyTerm, the latest first. Its rows point into the
// key index, which keeps a record after a later one has taken its hash. Each store derives it from its own key
// records, in the write that stores them, so it is in no entry, snapshot or backup. Like the key
// index, it is trusted only if the previous boot marked it, because an earlier binary may have run since.

const importIndexValueName = "import-index-boot"

// TermKind says what the Value of a KeyTerm is.
type TermKind byte

// The kinds through TermWithID have a key hash, which covers the job ID. The others select the records of all jobs.
const (
	// TermKey selects only the latest record of a hash. It needs no import index.
	TermKey TermKind = iota
	// TermHistory selects all import records of a hash.
	TermHistory
	// TermKeyOnly selects those that only their key identifies, TermWithoutPath the others without a source, and TermWithID those with an ID.
	TermKeyOnly
	TermWithoutPath
	TermWithID
	// TermDigest selects the files with a digest, and TermKeyOnlyDigest those of them that TermKeyOnly selects.
	TermDigest
	TermKeyOnlyDigest
	// TermListedPath has the pb.HashKey of a listed path.
	TermListedPath
	// TermOffset selects the file at an offset, TermSuccessor its later versions, and TermSuccessorWithID those with an ID.
	TermOffset
	TermSuccessor
	TermSuccessorWithID
)

// KeyTerm selects key records of one group.
type KeyTerm struct {
	Kind  TermKind
	Value KeyHash
}

// MakeOffsetTerm returns a term whose value is offset.
func MakeOffsetTerm(kind TermKind, offset uint64) KeyTerm {
	term := KeyTerm{Kind: kind}
	binary.BigEndian.PutUint64(term.Value[:], offset)
	return term
}

// visitImportTerms visits the terms of record in the import index. previous is the record before it, or nil if that is unknown.
// A file has several records that differ only in their hash, and the terms without a hash need only the first.
func visitImportTerms(record, previous *pb.KeyRecord, visit func(KeyTerm)) {
	file, offset := record.ImportFile, record.Result.GetOffset()
	if !record.MayBeImport() || record.ImportLocation != nil || len(record.Digest) != len(KeyHash{}) {
		return
	}
	if file == nil {
		visit(KeyTerm{TermKeyOnly, KeyHash(record.KeyHash)})
		visit(KeyTerm{TermKeyOnlyDigest, KeyHash(record.Digest)})
		return
	}
	saved := importer.ReadRecord(offset, record.Digest, file)
	visitIf := func(isSelected bool, kind TermKind, value []byte) {
		if isSelected {
			visit(KeyTerm{kind, KeyHash(value)})
		}
	}
	visitIf(true, TermHistory, record.KeyHash)
	visitIf(saved.IsKeyOnly, TermKeyOnly, record.KeyHash)
	visitIf(saved.Path == "" && !saved.IsKeyOnly, TermWithoutPath, record.KeyHash)
	visitIf(file.NameIsId, TermWithID, record.KeyHash)
	if previous.GetResult().GetOffset() == offset && previous.GetImportLocation() == nil && file.EqualVT(previous.GetImportFile()) {
		return
	}
	visit(MakeOffsetTerm(TermOffset, offset))
	visitIf(true, TermDigest, record.Digest)
	visitIf(saved.IsKeyOnly, TermKeyOnlyDigest, record.Digest)
	if len(file.ListedPath) > 0 {
		visit(KeyTerm{TermListedPath, KeyHash(pb.HashKey(file.ListedPath))})
	}
	if saved.EarlierOffset != nil {
		visit(MakeOffsetTerm(TermSuccessor, *saved.EarlierOffset))
	}
	if saved.EarlierOffset != nil && file.NameIsId {
		visit(MakeOffsetTerm(TermSuccessorWithID, *saved.EarlierOffset))
	}
}

// makeImportRow inverts the sequence, so that a forward seek finds the latest record.
func makeImportRow(groupID uint64, term KeyTerm, sequence uint64) []byte {
	row := appendUint64s(append(make([]byte, 0, 1+8+1+len(term.Value)+8), prefixImportIndex), groupID)
	return appendUint64s(append(append(row, byte(term.Kind)), term.Value[:]...), ^sequence)
}

// makeImportOperations returns an operation of kind for each row of record.
func makeImportOperations(kind operationKind, groupID uint64, record, previous *pb.KeyRecord) (operations []operation) {
	visitImportTerms(record, previous, func(term KeyTerm) {
		operations = append(operations, operation{kind: kind, key: makeImportRow(groupID, term, record.Result.GetSequence())})
	})
	return operations
}

// HasImportIndex reports whether a KeyReader that is opened from now on finds all import records.
func (s *Store) HasImportIndex() bool { return s.hasImportIndex.Load() }

// BuildImportIndex passes commit the writes that build the import index, unless it is complete. It may run during other writes,
// and needs the key index. If the store has no import record, the index is usable before the first write.
func (s *Store) BuildImportIndex(commit func(*Write) error) error {
	if s.hasImportIndex.Load() {
		return nil
	}
	// An earlier binary leaves the rows of the records that it deletes.
	write, bounds := &Write{}, makePrefixBounds(prefixImportIndex)
	err := scan(s.reader, bounds, func(_, _ []byte) error {
		write.add(operation{kind: operationDeleteRange, key: bounds.LowerBound, value: bounds.UpperBound})
		return errStopScan
	})
	if err == nil && len(write.operations) > 0 {
		err = commit(write)
	}
	if err != nil {
		return err
	}
	var previous *pb.KeyRecord
	var previousGroupID uint64
	err = s.updateKeys(makePrefixBounds(prefixKeyIndex), commit, func(key, _ []byte, record *pb.KeyRecord) []operation {
		if groupID := getKeyPart(key, 0); groupID != previousGroupID {
			previous, previousGroupID = nil, groupID
		}
		operations := makeImportOperations(operationSet, previousGroupID, record, previous)
		previous = record
		return operations
	})
	if err != nil {
		return err
	}
	s.hasImportIndex.Store(true)
	write = &Write{}
	s.markIndex(write, importIndexValueName)
	return commit(write)
}

// KeyReader looks up the saved key records of one group. Any one goroutine may use it.
type KeyReader struct {
	store   *Store
	groupID uint64
	// iterator is opened by the first use of the import index.
	iterator *pebble.Iterator
}

// OpenKeyReader returns a reader, which the caller must close.
func (s *Store) OpenKeyReader(groupID uint64) *KeyReader {
	return &KeyReader{store: s, groupID: groupID}
}

// FindLatest returns the latest record of term whose sequence is at most maxSequence, or nil. TermKey ignores maxSequence.
func (k *KeyReader) FindLatest(term KeyTerm, maxSequence uint64) (_ *pb.KeyRecord, err error) {
	if term.Kind == TermKey {
		return k.store.GetKey(k.groupID, term.Value)
	}
	if k.iterator == nil {
		if k.iterator, err = k.store.reader.NewIter(makeGroupBounds(prefixImportIndex, k.groupID)); err != nil {
			return nil, err
		}
	}
	row := makeImportRow(k.groupID, term, maxSequence)
	prefix := row[:len(row)-8]
	for isValid := k.iterator.SeekGE(row); isValid && bytes.HasPrefix(k.iterator.Key(), prefix); isValid = k.iterator.Next() {
		// The record may have been pruned since the iterator was opened.
		record, err := k.store.readKeyRecord(makeKey(prefixKeyIndex, k.groupID, ^binary.BigEndian.Uint64(k.iterator.Key()[len(prefix):])))
		if record != nil || err != nil {
			return record, err
		}
	}
	return nil, markDamage(k.iterator.Error())
}

// Close releases the reader.
func (k *KeyReader) Close() error {
	if k.iterator == nil {
		return nil
	}
	return markDamage(k.iterator.Close())
}
