package replica

import (
	"cmp"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A leader runs each query of the key table twice. The first run is beside the Set, and only
// collects the stored records that the query looks up. The second one decides, from those and from
// the records that were unsaved at the start or applied since. It reads the store only if one of
// the latter leads it to another hash than the first run.

// KeyRead is the first run of some queries.
type KeyRead struct {
	GroupID uint64

	// queries must use no memory that changes.
	queries []func(keyFinder)
	// stored and err belong to Read. A nil record means that the store has none.
	stored map[logstore.KeyHash]*pb.KeyRecord
	err    error
	// applied holds the records that take precedence over stored.
	applied map[logstore.KeyHash]*pb.KeyRecord
	// done gets nil once Read has run, or a refusal if the leadership ended first.
	done func(*api.Error)
}

// Read looks up the records. Any goroutine may call it, once, before Set.FinishKeyRead.
func (k *KeyRead) Read(store *logstore.Store) {
	k.stored = make(map[logstore.KeyHash]*pb.KeyRecord, len(k.queries))
	find := func(hash []byte) *pb.KeyRecord {
		record, err := store.GetKey(k.GroupID, logstore.KeyHash(hash))
		k.stored[logstore.KeyHash(hash)], k.err = record, cmp.Or(k.err, err)
		return record
	}
	for _, query := range k.queries {
		query(find)
	}
}

// keyReader holds the key reads of one term of leadership.
type keyReader struct {
	// reads holds the reads whose results are still to be used.
	reads []*KeyRead
	queue queueKeys
}

// startRead requires that the leader has applied an entry of its term, and so holds no staged key.
func (k *keyReader) startRead(host Host, log *logstore.Log, read *KeyRead) {
	read.GroupID, read.applied = log.GroupID(), log.CloneUnsavedKeys()
	k.reads = append(k.reads, read)
	host.ReadKeys(read)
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

func (k *KeyRead) recordApplied(hash logstore.KeyHash, record *pb.KeyRecord) {
	if k.applied == nil {
		k.applied = map[logstore.KeyHash]*pb.KeyRecord{}
	}
	k.applied[hash] = record
}

// getAppliedKey returns the record of an applied batch, or nil. read is nil or finished.
func getAppliedKey(log *logstore.Log, read *KeyRead, hash []byte) *pb.KeyRecord {
	if read != nil {
		if record := read.applied[logstore.KeyHash(hash)]; record != nil {
			return record
		}
		if record, isRead := read.stored[logstore.KeyHash(hash)]; isRead {
			return record
		}
	}
	record, err := log.GetKey(logstore.KeyHash(hash))
	checkStorage(err)
	return record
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
			result := query(func(hash []byte) *pb.KeyRecord { return getAppliedKey(r.log, read, hash) })
			r.leader.keys.dropRead(read)
			done(r, result, nil)
		}
		r.leader.keys.startRead(r.set.Host, r.log, read)
	})
}

// LookupKey passes done the key's record, or nil. It is linearizable.
func (s *Set) LookupKey(target Target, hash logstore.KeyHash, done func(*pb.KeyRecord, *api.Error)) {
	queryKeys(s, target, func(find keyFinder) *pb.KeyRecord { return find(hash[:]) },
		func(_ *replica, record *pb.KeyRecord, refusal *api.Error) { done(record, refusal) })
}

// queueKeys is the read for the first proposalCount proposals of a leader's queue.
type queueKeys struct {
	read          *KeyRead
	proposalCount int
	isFinished    bool
}

// keyedRequest is a request that looks up keys when it is sequenced.
type keyedRequest interface{ makeKeyQuery() func(keyFinder) }

func getKeyedRequest(p *proposal) keyedRequest {
	if a, isAppend := p.request.(*Append); isAppend && len(a.Batch.KeyHash) == 0 {
		return nil
	}
	keyed, _ := p.request.(keyedRequest)
	return keyed
}

// countReadyProposals returns the length of the queue's prefix that can be sequenced without a read of the store.
func (k *keyReader) countReadyProposals(queue []*proposal) int {
	keys := &k.queue
	if keys.read != nil && !keys.isFinished {
		return 0
	}
	count := keys.proposalCount
	for count < len(queue) && getKeyedRequest(queue[count]) == nil {
		count++
	}
	return count
}

// readQueueKeys ends the finished read, and starts one for the proposals that are still queued.
func (k *keyReader) readQueueKeys(r *replica) {
	proposals := r.leader.queue
	if keys := &k.queue; keys.isFinished {
		k.dropRead(keys.read)
		*keys = queueKeys{}
	}
	if len(proposals) == 0 || k.queue.read != nil {
		return
	}
	read := &KeyRead{done: func(*api.Error) {
		k.queue.isFinished = true
		r.markDirty()
	}}
	for _, p := range proposals {
		if keyed := getKeyedRequest(p); keyed != nil {
			read.queries = append(read.queries, keyed.makeKeyQuery())
		}
	}
	k.queue = queueKeys{read: read, proposalCount: len(proposals)}
	k.startRead(r.set.Host, r.log, read)
}

// makeKeyQuery returns the lookups of resolveKeyDuplicate. It copies their inputs, because the Append may be answered first.
func (a *Append) makeKeyQuery() func(keyFinder) {
	if file := a.Options.GetImportFile(); file != nil {
		query := ImportQuery{JobID: strings.Clone(a.Batch.JobId), File: file.CloneVT(), Digest: slices.Clone(a.Batch.Digest)}
		return func(find keyFinder) { query.check(find) }
	}
	hash := logstore.KeyHash(a.Batch.KeyHash)
	return func(find keyFinder) { find(hash[:]) }
}
