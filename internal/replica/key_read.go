package replica

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A leader runs each query of the key table twice. The first run is beside the Set, and only
// collects the stored records that the query looks up. The second one decides, from those and from
// the records that were unsaved at the start or applied since. It reads the store only if one of
// the latter leads it to another lookup than the first run.

// keyFinder returns the latest record of term whose sequence is at most maxSequence, or nil.
type keyFinder func(term logstore.KeyTerm, maxSequence uint64) *pb.KeyRecord

func makeTerm(kind logstore.TermKind, value []byte) logstore.KeyTerm {
	return logstore.KeyTerm{Kind: kind, Value: logstore.KeyHash(value)}
}

// get returns the latest record of hash, or nil.
func (find keyFinder) get(hash []byte) *pb.KeyRecord {
	return find(makeTerm(logstore.TermKey, hash), math.MaxUint64)
}

// list yields the records of term from maxSequence on, the latest first.
func (find keyFinder) list(term logstore.KeyTerm, maxSequence uint64) iter.Seq[*pb.KeyRecord] {
	return func(yield func(*pb.KeyRecord) bool) {
		for key := find(term, maxSequence); key != nil && yield(key); {
			key = find(term, key.Result.GetSequence()-1)
		}
	}
}

type keyLookup struct {
	term        logstore.KeyTerm
	maxSequence uint64
}

// KeyRead is the first run of some queries.
type KeyRead struct {
	GroupID uint64

	// queries must use no memory that changes.
	queries []func(keyFinder)
	// The next four fields describe the start of the read.
	store          *logstore.Store
	keyCount       uint64
	unsavedRecords []*pb.KeyRecord
	hasImportIndex bool
	// unsaved, stored and err belong to Read. A nil record means that the store has none.
	unsaved logstore.PendingKeys
	stored  map[keyLookup]*pb.KeyRecord
	err     error
	// applied holds the records that were applied since the start.
	applied logstore.PendingKeys
	// done gets nil once Read has run, or a refusal if the leadership ended first.
	done func(*api.Error)
}

// Read looks up the records. Any goroutine may call it, once, before Set.FinishKeyRead.
func (k *KeyRead) Read() {
	k.stored, k.unsaved = make(map[keyLookup]*pb.KeyRecord, len(k.queries)), make(logstore.PendingKeys, len(k.unsavedRecords))
	slices.SortFunc(k.unsavedRecords, logstore.CompareKeySequences)
	for _, record := range k.unsavedRecords {
		k.unsaved.Add(record)
	}
	k.runQueries(k.queries...)
}

func (k *KeyRead) runQueries(queries ...func(keyFinder)) {
	reader := k.store.OpenKeyReader(k.GroupID)
	find := func(term logstore.KeyTerm, maxSequence uint64) *pb.KeyRecord {
		record, lookup, isKnown := k.findInMemory(term, maxSequence)
		if !isKnown {
			var err error
			record, err = reader.FindLatest(term, lookup.maxSequence)
			k.stored[lookup], k.err = record, cmp.Or(k.err, err)
		}
		return record
	}
	for _, query := range queries {
		query(find)
	}
	k.err = cmp.Or(k.err, reader.Close())
}

// findInMemory looks up the records as of the start. Its lookup ends at keyCount, so both runs ask the store the same.
func (k *KeyRead) findInMemory(term logstore.KeyTerm, maxSequence uint64) (record *pb.KeyRecord, lookup keyLookup, isKnown bool) {
	lookup = keyLookup{term, min(maxSequence, k.keyCount)}
	if record = k.unsaved.FindLatest(term, maxSequence); record != nil {
		return record, lookup, true
	}
	record, isKnown = k.stored[lookup]
	return record, lookup, isKnown
}

// findAppliedKey is the keyFinder of the second run, over the applied batches.
func (k *KeyRead) findAppliedKey(term logstore.KeyTerm, maxSequence uint64) *pb.KeyRecord {
	if record := k.applied.FindLatest(term, maxSequence); record != nil {
		return record
	}
	record, lookup, isKnown := k.findInMemory(term, maxSequence)
	if isKnown {
		return record
	}
	k.runQueries(func(find keyFinder) { find(term, maxSequence) })
	checkStorage(k.err)
	return k.stored[lookup]
}

// keyReader holds the key reads of one term of leadership.
type keyReader struct {
	// reads holds the reads whose results are still to be used.
	reads []*KeyRead
	queue queueKeys
}

// startRead requires that the leader has applied an entry of its term, and so holds no staged key.
func (k *keyReader) startRead(r *replica, read *KeyRead) {
	read.GroupID, read.store, read.hasImportIndex = r.log.GroupID(), r.set.Store, r.set.Store.HasImportIndex()
	read.keyCount, read.unsavedRecords = r.state.KeyCount, r.raft.ListPendingKeys()
	k.reads = append(k.reads, read)
	r.set.Host.ReadKeys(read)
}

// FinishKeyRead reports that the host has called KeyRead.Read.
func (s *Set) FinishKeyRead(read *KeyRead) {
	if r := s.replicas[read.GroupID]; r != nil && r.leader != nil && slices.Contains(r.leader.keys.reads, read) {
		defer r.haltOnPanic()
		checkStorage(read.err)
		read.done(nil)
	}
}

// dropRead ends the updates of read.applied, and with them the validity of read.
func (k *keyReader) dropRead(read *KeyRead) {
	k.reads = slices.DeleteFunc(k.reads, func(other *KeyRead) bool { return other == read })
}

// queryKeys passes done the linearizable result of query, which must have no side effect.
func queryKeys[T any](s *Set, target Target, query func(keyFinder) T, done func(*replica, T, *api.Error)) {
	var zero T
	s.read(target, api.Consistency_CONSISTENCY_LEADER, func(r *replica, refusal *api.Error) {
		if refusal != nil {
			done(nil, zero, refusal)
			return
		}
		read := &KeyRead{queries: []func(keyFinder){func(find keyFinder) { query(find) }}}
		read.done = func(refusal *api.Error) {
			if refusal != nil {
				done(nil, zero, refusal)
				return
			}
			result := query(read.findAppliedKey)
			r.leader.keys.dropRead(read)
			done(r, result, nil)
		}
		r.leader.keys.startRead(r, read)
	})
}

// LookupKey passes done the key's record, or nil. It is linearizable.
func (s *Set) LookupKey(target Target, hash logstore.KeyHash, done func(*pb.KeyRecord, *api.Error)) {
	queryKeys(s, target, func(find keyFinder) *pb.KeyRecord { return find.get(hash[:]) },
		func(_ *replica, record *pb.KeyRecord, refusal *api.Error) { done(record, refusal) })
}

// queueKeys is the read for the first proposalCount proposals of a leader's queue.
type queueKeys struct {
	read          *KeyRead
	proposalCount int
	isFinished    bool
}

// keyedRequest is a request that looks up keys when it is sequenced.
type keyedRequest interface {
	makeKeyQuery(*replica) func(keyFinder)
}

func getKeyedRequest(p *proposal) keyedRequest {
	if a, isAppend := p.request.(*Append); isAppend && len(a.Batch.KeyHash) == 0 {
		return nil
	}
	keyed, _ := p.request.(keyedRequest)
	return keyed
}

// countReadyProposals returns the length of the queue's prefix that can be sequenced without a read of the store.
func (k *keyReader) countReadyProposals(queue *proposalList) int {
	keys := &k.queue
	if keys.read != nil && !keys.isFinished {
		return 0
	}
	count := 0
	for p := queue.first; p != nil && (count < keys.proposalCount || getKeyedRequest(p) == nil); p = p.next {
		count++
	}
	return count
}

// readQueueKeys ends the finished read, and starts one for the proposals that are still queued.
func (k *keyReader) readQueueKeys(r *replica) {
	if keys := &k.queue; keys.isFinished {
		k.dropRead(keys.read)
		*keys = queueKeys{}
	}
	if r.leader.queue.isEmpty() || k.queue.read != nil {
		return
	}
	read := &KeyRead{done: func(*api.Error) {
		k.queue.isFinished = true
		r.markDirty()
	}}
	k.queue = queueKeys{read: read}
	for p := range r.leader.queue.all() {
		k.queue.proposalCount++
		if keyed := getKeyedRequest(p); keyed != nil {
			read.queries = append(read.queries, keyed.makeKeyQuery(r))
		}
	}
	k.startRead(r, read)
}

// makeKeyQuery returns the lookups of resolveKeyDuplicate. It copies their inputs, because the Append may be answered first.
func (a *Append) makeKeyQuery(r *replica) func(keyFinder) {
	if a.Options.GetImportFile() != nil {
		return a.makeImportQuery(r)
	}
	hash, isImport := logstore.KeyHash(a.Batch.KeyHash), a.Batch.ImportFile != nil
	return func(find keyFinder) {
		if key := find.get(hash[:]); key != nil && isImport {
			listDueBlocks(find, []*pb.KeyRecord{key}, math.MaxInt64)
		}
	}
}
