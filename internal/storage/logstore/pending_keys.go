package logstore

import (
	"cmp"
	"sort"

	"github.com/milvale/sidelog/internal/pb"
)

// PendingKeys indexes key records that are only in memory. Each list is in the order of the sequences.
type PendingKeys map[KeyTerm][]*pb.KeyRecord

// CompareKeySequences orders records by their sequences.
func CompareKeySequences(a, b *pb.KeyRecord) int {
	return cmp.Compare(a.Result.GetSequence(), b.Result.GetSequence())
}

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
		records := (*p)[term]
		if records = records[countThrough(records, record.Result.GetSequence()):]; len(records) > 0 {
			(*p)[term] = records
		} else {
			delete(*p, term)
		}
	})
}

// FindLatest returns the latest record of term whose sequence is at most maxSequence, or nil.
func (p *PendingKeys) FindLatest(term KeyTerm, maxSequence uint64) *pb.KeyRecord {
	records := (*p)[term]
	if count := countThrough(records, maxSequence); count > 0 {
		return records[count-1]
	}
	return nil
}

func countThrough(records []*pb.KeyRecord, sequence uint64) int {
	return sort.Search(len(records), func(index int) bool { return records[index].Result.GetSequence() > sequence })
}
