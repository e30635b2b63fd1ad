package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// newSavedStatus returns a status of term 5 whose last record, at offset 9, is of term 3.
func newSavedStatus(groupID, issuerToken uint64) *api.GroupStatus {
	page := &api.ListKeysResponse{Status: &api.GroupStatus{GroupId: groupID, NextOffset: 10, Term: 5}, IssuerToken: &issuerToken, LastRecordTerm: 3}
	saveIdentity(page, 0)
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

func TestCompareLeaderTokens(t *testing.T) {
	newHistory := func(firstOffsets []uint64, tokens ...uint32) *api.LeaderHistory {
		return &api.LeaderHistory{FirstOffsets: firstOffsets, Tokens: tokens}
	}
	page := &api.ListKeysResponse{Status: &api.GroupStatus{NextOffset: 10}, IssuerToken: new(uint64(7)), LeaderHistory: newHistory([]uint64{0, 5}, 1, 3)}
	saveIdentity(page, 0)
	for name, testCase := range map[string]struct {
		history  *api.LeaderHistory
		expected continuation
	}{
		"same leader":               {page.LeaderHistory, continuationAccepted},
		"later leader":              {newHistory([]uint64{5, 10}, 3, 5), continuationAccepted},
		"rollback of the last term": {newHistory([]uint64{0, 5}, 1, 5), continuationBroken},
		"rollback within that term": {newHistory([]uint64{5, 9}, 3, 5), continuationBroken},
		"rollback to version 3":     {nil, continuationBroken},
		"evicted token":             {newHistory([]uint64{10}, 5), continuationUnconfirmed},
	} {
		assert.Equal(t, testCase.expected, compareLeaderTokens(page.Status, testCase.history), name)
	}
	assert.Equal(t, continuationUnconfirmed, compareLeaderTokens(newSavedStatus(2, 7), page.LeaderHistory))
}

func TestFindRestoredEnd(t *testing.T) {
	restoreID := []byte("restore")
	keptLogs := []*api.KeptLog{{GroupId: 2}, {GroupId: 3, RestoreId: restoreID, BeforeOffset: 10}, {GroupId: 4, BeforeOffset: 8}}
	for originalGroupID, expected := range map[uint64]uint64{2: 8, 3: 8, 4: 0, 0: 0} {
		page := &api.ListKeysResponse{KeptLogs: keptLogs, OriginalGroupId: originalGroupID}
		assert.Equal(t, expected, findRestoredEnd(restoreID, page), "original_group_id %d", originalGroupID)
		assert.Zero(t, findRestoredEnd([]byte("other"), page))
	}
}

// The copy has no leader token, so only the intact first segment shows that the group has other records.
func TestRecordsBeforeADamagedSegmentAreCompared(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	lost, current := f.createGroup("lost"), f.createGroup("g")
	for range 2 {
		f.appendRecords(lost, 1, minSegmentBytes)
		f.saveGroups("lost")
	}
	f.appendRecords(current, 2, 10)
	dataPath := f.getDataPath(current.ID())
	require.NoError(t, os.Rename(f.getDataPath(lost.ID()), dataPath))
	f.editCopies(2, func(saved *backuppb.GroupCopy) {
		saved.Status.Group, saved.Status.GroupId, saved.Status.Leader = "g", current.ID(), ""
		require.Len(t, saved.Segments, 2)
		f.flipLastBit(filepath.Join(dataPath, formatDataFileName(saved.Segments[1].Digest, segmentSuffix)))
	})
	_, err := f.trySave("g")
	require.ErrorContains(t, err, "may lack its records")
}

func TestLeaderTokenIsComparedIfTheLastSegmentIsDamaged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{}))
	group := f.createGroup("g")
	f.appendRecords(group, 1, 10)
	f.saveGroups("g")
	page, err := group.ListKeys(t.Context(), 0)
	require.NoError(t, err)
	f.editCopies(1, func(saved *backuppb.GroupCopy) {
		page.Status, page.LeaderHistory = saved.Status, &api.LeaderHistory{FirstOffsets: []uint64{0}, Tokens: []uint32{2}}
		saveIdentity(page, 0)
	})
	f.flipLastBit(f.listDataFiles(packSuffix)[0])
	_, err = f.trySave("g")
	require.ErrorContains(t, err, "may lack its records")
}
