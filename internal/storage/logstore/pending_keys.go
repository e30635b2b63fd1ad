package logstore

import (
	"sort"

	"github.com/milvale/sidelog/internal/pb"
)

// PendingKeys indexes key records that are only in memory. Each list is in the order of the sequences.
// A clone that is only read stays valid while the original changes.
type PendingKeys map[KeyTerm][]*pb.KeyRecord

func visitTerms(record *pb.KeyRecord, visit func(KeyTerm)) {
	visit(KeyTerm{TermKey, KeyHash(record.KeyHash)})
	visitImportTerms(record, nil, visit)
}

// Add adds a record that follows all others.
func (p *PendingKeys) Add(record *pb.KeyRecord) {
	if *p == nil {
		*p = PendingKeys{}
	}
	visitTerms(record, func(term KeyTerm) { (*p)[term] = append((*p)[term], record) })
}

// Remove removes record, and the earlier records of its terms.
func (p *PendingKeys) Remove(record *pb.KeyRecord) {
	visitTerms(record, func(term KeyTerm) {
		if records := (*p)[term][p.countThrough(term, record.Result.GetSequence()):]; len(records) > 0 {
			(*p)[term] = records
		} else {
			delete(*p, term)
		}
	})
}

// FindLatest returns the latest record of term whose sequence is at most maxSequence, or nil.
func (p *PendingKeys) FindLatest(term KeyTerm, maxSequence uint64) *pb.KeyRecord {
	if count := p.countThrough(term, maxSequence); count > 0 {
		return (*p)[term][count-1]
	}
	return nil
}

func (p *PendingKeys) countThrough(term KeyTerm, sequence uint64) int {
	records := (*p)[term]
	return sort.Search(len(records), func(index int) bool { return records[index].Result.GetSequence() > sequence })
}
