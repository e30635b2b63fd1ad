package promises

import (
	"testing"

	"github.com/milvale/sidelog/api"
)

// damagedRead is a read of a record after faults had damaged all but intactCopyCount of its copies.
type damagedRead struct {
	expected, actual recordID
	intactCopyCount  int
	err              *api.Error
}

// nodeSample is a node's state after a fault that must cost neither a store nor a replica.
type nodeSample struct{ expectedStoreID, storeID, haltedReplicaCount uint64 }

// reclamation is the effect on one full node of dropping droppedBytes of records.
type reclamation struct{ droppedBytes, freedBytes int64 }

// isolationHistory holds the evidence for I13, I14 and I15.
type isolationHistory struct {
	reads        []damagedRead
	nodes        []nodeSample
	reclamations []reclamation
}

func checkIsolation(h *isolationHistory) (found violations) {
	for _, read := range h.reads {
		found.require(read.err != nil || read.actual == read.expected, "damage is not served", "read %+v", read)
		found.require(read.err == nil || read.intactCopyCount == 0, "an intact copy is readable", "read %+v", read)
		found.require(read.err == nil || read.err.Code == api.Code_CODE_DAMAGED, "damage is named", "read %+v", read)
	}
	for _, node := range h.nodes {
		found.require(node.storeID == node.expectedStoreID, "no store is lost", "node %+v", node)
		found.require(node.haltedReplicaCount == 0, "every entry applies", "node %+v", node)
	}
	for _, result := range h.reclamations {
		found.require(result.freedBytes >= result.droppedBytes/2, "freeing needs no space", "%+v", result)
	}
	return found
}

func TestCheckerReportsEachIsolationViolation(t *testing.T) {
	checkBadHistories(t, func() *isolationHistory {
		return &isolationHistory{
			reads:        []damagedRead{{expected: 1, actual: 1, intactCopyCount: 1}, {expected: 2, err: &api.Error{Code: api.Code_CODE_DAMAGED}}},
			nodes:        []nodeSample{{expectedStoreID: 7, storeID: 7}},
			reclamations: []reclamation{{droppedBytes: 100, freedBytes: 90}},
		}
	}, checkIsolation, map[string]func(*isolationHistory){
		"damage is not served":       func(h *isolationHistory) { h.reads[0].actual = 0 },
		"an intact copy is readable": func(h *isolationHistory) { h.reads[1].intactCopyCount = 1 },
		"damage is named":            func(h *isolationHistory) { h.reads[1].err.Code = api.Code_CODE_TIMEOUT },
		"no store is lost":           func(h *isolationHistory) { h.nodes[0].storeID = 8 },
		"every entry applies":        func(h *isolationHistory) { h.nodes[0].haltedReplicaCount = 1 },
		"freeing needs no space":     func(h *isolationHistory) { h.reclamations[0].freedBytes = 10 },
	})
}
