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

// startKeyRead requires that the leader has applied an entry of its term, and so holds no staged key.
func (r *replica) startKeyRead(read *KeyRead) {
	read.GroupID, read.applied = r.log.GroupID(), r.log.CloneUnsavedKeys()
	r.leader.keyReads = append(r.leader.keyReads, read)
	r.set.Host.ReadKeys(read)
}

// FinishKeyRead reports that the host has called KeyRead.Read.
func (s *Set) FinishKeyRead(read *KeyRead) {
	if r := s.replicas[read.GroupID]; r != nil && r.leader != nil && slices.Contains(r.leader.keyReads, read) {
		defer r.haltOnPanic()
		checkStorage(read.err)
		read.done(nil)
	}
}

// dropKeyRead ends the updates of read.applied, and with them the validity of read.
func (r *replica) dropKeyRead(read *KeyRead) {
	r.leader.keyReads = slices.DeleteFunc(r.leader.keyReads, func(other *KeyRead) bool { return other == read })
}

func (k *KeyRead) recordApplied(hash logstore.KeyHash, record *pb.KeyRecord) {
	if k.applied == nil {
		k.applied = map[logstore.KeyHash]*pb.KeyRecord{}
	}
	k.applied[hash] = record
}

// getAppliedKey returns the record of an applied batch, or nil. read is nil or finished.
func (r *replica) getAppliedKey(read *KeyRead, hash []byte) *pb.KeyRecord {
	if read != nil {
		if record := read.applied[logstore.KeyHash(hash)]; record != nil {
			return record
		}
		if record, isRead := read.stored[logstore.KeyHash(hash)]; isRead {
			return record
		}
	}
	record, err := r.log.GetKey(logstore.KeyHash(hash))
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
			result := query(func(hash []byte) *pb.KeyRecord { return r.getAppliedKey(read, hash) })
			r.dropKeyRead(read)
			done(r, result, nil)
		}
		r.startKeyRead(read)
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

func getKeyedAppend(p *proposal) *Append {
	if a, isAppend := p.request.(*Append); isAppend && len(a.Batch.KeyHash) > 0 {
		return a
	}
	return nil
}

// countReadyProposals returns the length of the queue's prefix that can be sequenced without a read of the store.
func (r *replica) countReadyProposals() int {
	queue, keys := r.leader.queue, &r.leader.queueKeys
	if keys.read != nil && !keys.isFinished {
		return 0
	}
	count := keys.proposalCount
	for count < len(queue) && getKeyedAppend(queue[count]) == nil {
		count++
	}
	return count
}

// readQueueKeys ends the finished read, and starts one for the proposals that are still queued.
func (r *replica) readQueueKeys() {
	leader := r.leader
	if keys := &leader.queueKeys; keys.isFinished {
		r.dropKeyRead(keys.read)
		*keys = queueKeys{}
	}
	if len(leader.queue) == 0 || leader.queueKeys.read != nil {
		return
	}
	read := &KeyRead{done: func(*api.Error) {
		leader.queueKeys.isFinished = true
		r.markDirty()
	}}
	for _, p := range leader.queue {
		if a := getKeyedAppend(p); a != nil {
			read.queries = append(read.queries, a.makeKeyQuery())
		}
	}
	leader.queueKeys = queueKeys{read: read, proposalCount: len(leader.queue)}
	r.startKeyRead(read)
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
