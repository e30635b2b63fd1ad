package backup

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// newSavedStatus returns a status of term 5 whose last record, at offset 9, is of term 3.
func newSavedStatus(groupID, issuerToken uint64) *api.GroupStatus {
	page := &api.ListKeysResponse{Status: &api.GroupStatus{GroupId: groupID, NextOffset: 10, Term: 5}, IssuerToken: &issuerToken, LastRecordTerm: 3}
	saveIdentity(page)
	return page.Status
}

func TestFindRecoveredEnd(t *testing.T) {
	type logs = []*api.KeptLog
	newKeptLog := func(beforeOffset, lastTerm uint64) *api.KeptLog {
		return &api.KeptLog{
			GroupId: 2, IssuerToken: 7, BeforeOffset: beforeOffset, LastTerm: lastTerm, CommittedOffset: 4, EndOffsetsByTerm: map[uint64]uint64{lastTerm: beforeOffset},
		}
	}
	for name, testCase := range map[string]struct {
		keptLogs logs
		expected uint64
	}{
		"term of the backup":          {logs{newKeptLog(10, 5)}, 10},
		"term of the last record":     {logs{newKeptLog(10, 3)}, 10},
		"term between those":          {logs{newKeptLog(10, 4)}, 4},
		"earlier term":                {logs{newKeptLog(10, 2)}, 4},
		"loss in the first recovery":  {logs{newKeptLog(8, 5), {GroupId: 3, BeforeOffset: 20}}, 8},
		"loss in the second recovery": {logs{newKeptLog(10, 5), {GroupId: 3, BeforeOffset: 6}}, 6},
		"loss before the backup":      {logs{{GroupId: 1, BeforeOffset: 1}, newKeptLog(10, 5)}, 10},
		"another group with the ID":   {logs{{GroupId: 2, IssuerToken: 9, BeforeOffset: 10, LastTerm: 5}}, 0},
	} {
		assert.Equal(t, testCase.expected, findRecoveredEnd(newSavedStatus(2, 7), testCase.keptLogs), name)
	}
}

func TestHasHeldGroup(t *testing.T) {
	const firstID = catalog.GenerationStride
	cluster := &api.ClusterStatus{NextGroupId: firstID + 6, GroupIdHistory: &api.GroupIDHistory{
		Ranges:              []*api.GroupIDRange{{FirstGroupId: firstID + 2, IssuerToken: 7}, {FirstGroupId: firstID + 4, IssuerToken: 9}},
		DeletedInheritedIds: []uint64{2},
	}}
	for _, testCase := range []struct {
		groupID, issuerToken uint64
		expected             bool
	}{
		{2, 5, true}, {3, 5, false}, {firstID + 1, 0, true}, {firstID + 1, 7, false}, {firstID + 2, 0, false},
		{firstID + 3, 7, true}, {firstID + 4, 7, false}, {firstID + 4, 9, true}, {firstID + 6, 9, false},
	} {
		assert.Equal(t, testCase.expected, hasHeldGroup(cluster, newSavedStatus(testCase.groupID, testCase.issuerToken)), "%+v", testCase)
	}
}
