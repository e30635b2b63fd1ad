package node

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// appendAttempt is one call. Its name is the record's metadata, so the log tells which attempt it holds.
type appendAttempt struct {
	// metadata is name, unless the attempt repeats an earlier one.
	metadata string
	name     string
	record   *simulatedRecord
	response *api.AppendResponse
	err      *api.Error
}

// simulatedGroup is a group with the model of what its clients have seen.
type simulatedGroup struct {
	testGroup
	simulation *simulation

	mutex    sync.Mutex
	attempts map[string]*appendAttempt
	log      map[uint64]*appendAttempt
	// The log is known below copiedOffset.
	copiedOffset uint64
	// The first offset lies between the highest acknowledged and the highest requested truncation.
	minFirstOffset, maxFirstOffset uint64
}

func newSimulatedGroup(s *simulation) *simulatedGroup {
	return &simulatedGroup{testGroup: s.createGroup(), simulation: s, attempts: map[string]*appendAttempt{}, log: map[uint64]*appendAttempt{}}
}

func (g *simulatedGroup) updateModel(update func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update()
}

func (g *simulatedGroup) beginAttempt(record *simulatedRecord, index, metadataIndex int) *appendAttempt {
	attempt := &appendAttempt{name: fmt.Sprintf("%s/%d", record.name, index), metadata: fmt.Sprintf("%s/%d", record.name, metadataIndex), record: record}
	g.updateModel(func() { g.attempts[attempt.name] = attempt })
	return attempt
}

func (g *simulatedGroup) finishAttempt(attempt *appendAttempt, response *api.AppendResponse, err *api.Error) {
	g.updateModel(func() { attempt.response, attempt.err = response, err })
	kind := "acknowledged inline"
	switch {
	case err.GetOutcome() == api.Outcome_OUTCOME_REFUSED:
		kind = "refused " + err.Code.Label()
	case err != nil:
		kind = "unknown"
	case response.Duplicate:
		kind = "duplicate"
	case len(attempt.record.data) >= api.SideloadThresholdBytes:
		kind = "acknowledged import"
	}
	g.simulation.recordEvent(kind, "group", g.id, "attempt", attempt.name, "size_bytes", len(attempt.record.data), "index", response.GetIndex(), "error", err.GetMessage())
	assert.NotEqual(g.t, api.Code_CODE_DIGEST_MISMATCH, err.GetCode(), "attempt %s sent correct bytes", attempt.name)
}

// observeRecord adds a record that a replica served to the model, and returns the bytes that it must have.
func (g *simulatedGroup) observeRecord(record *api.Record) []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	attempt := g.attempts[string(record.Metadata)]
	if !assert.NotNil(g.t, attempt, "offset %d of group %d has unknown metadata %q", record.Offset, g.id, record.Metadata) {
		return nil
	}
	if known := g.log[record.Offset]; known != nil {
		assert.Equal(g.t, known.name, attempt.name, "offset %d of group %d changed", record.Offset, g.id)
	}
	assert.Equal(g.t, api.ComputeDigest(attempt.record.data), record.Digest, "digest of attempt %s", attempt.name)
	g.log[record.Offset] = attempt
	return attempt.record.data
}

// copyLog reads the leader's log into the model, and returns its next offset.
func (g *simulatedGroup) copyLog(ctx context.Context, p *process) (offset uint64, err error) {
	g.updateModel(func() { offset = g.copiedOffset })
	for {
		page, err := p.Read(ctx, &api.ReadRequest{GroupId: g.id, FromOffset: offset})
		if p.hasLostPower.Load() {
			return 0, errors.New("the leader lost power")
		}
		if assert.NotEqual(g.t, api.Code_CODE_NOT_WRITTEN, api.GetCode(err), "a leader read went backwards"); len(page.GetRecords()) == 0 {
			return offset, err
		}
		for _, record := range page.Records {
			g.observeRecord(record)
		}
		offset += uint64(len(page.Records))
		g.updateModel(func() { g.copiedOffset = max(g.copiedOffset, offset) })
	}
}

// settleLog copies the final log. The commit of a fence settles every attempt with an unknown outcome.
func (g *simulatedGroup) settleLog(ctx context.Context) error {
	p := g.findLeaderProcess(ctx)
	_, err := p.Execute(ctx, &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}})
	if err == nil {
		_, err = g.copyLog(ctx, p)
	}
	return err
}

func (s *simulation) checkFinalState() {
	for _, g := range s.groups {
		waitUntil(s.t, "the log is copied and a command commits", func() bool { return g.settleLog(s.t.Context()) == nil })
		g.checkAnswers()
	}
	if s.damageScope != 0 {
		s.waitForRepair()
	}
	sideFileCount := 0
	for _, g := range s.groups {
		sideFileCount += g.checkReplicas()
	}
	s.waitForSideFiles(sideFileCount)
	s.checkImportsResume()
	for _, n := range s.nodes {
		require.Zero(s.t, n.uploadCount.Load(), "uploads in flight on %s", n.options.Address)
	}
	s.requireCleanStop()
}

// checkAnswers compares every answer with the final log.
func (g *simulatedGroup) checkAnswers() {
	require.Len(g.t, g.log, int(g.copiedOffset), "a replica served a record past the end of group %d", g.id)
	g.checkAttempts(true)
}

func (g *simulatedGroup) checkAttempts(isLogComplete bool) {
	offsets := map[*simulatedRecord]uint64{}
	for offset, attempt := range g.log {
		require.NotEqual(g.t, api.Outcome_OUTCOME_REFUSED, attempt.err.GetOutcome(), "refused attempt %s is at offset %d", attempt.name, offset)
		previous, isDuplicate := offsets[attempt.record]
		require.False(g.t, isDuplicate, "record %s is at offsets %d and %d", attempt.record.name, previous, offset)
		offsets[attempt.record] = offset
	}
	for _, attempt := range g.attempts {
		if offset, isStored := offsets[attempt.record]; attempt.err.GetCode() == api.Code_CODE_KEY_CONFLICT && (isStored || isLogComplete) {
			require.True(g.t, isStored && g.log[offset].name != attempt.metadata, "attempt %s conflicts with no attempt in the log", attempt.name)
			require.ErrorContains(g.t, attempt.err, fmt.Sprintf("different metadata, job ID or snapshot mark, at offset %d", offset))
		}
		if response := attempt.response; response != nil {
			stored := g.log[response.Offset]
			require.True(g.t, stored != nil && stored.record == attempt.record, "acknowledged attempt %s is not at offset %d", attempt.name, response.Offset)
			require.Equal(g.t, attempt.metadata, stored.name, "metadata at the offset of attempt %s", attempt.name)
			require.Equal(g.t, stored != attempt, response.Duplicate, "duplicate flag of attempt %s", attempt.name)
		}
	}
}

// checkReplicas reads every retained byte from every replica, and returns the group's number of side files.
func (g *simulatedGroup) checkReplicas() (sideFileCount int) {
	_, status := g.findLeader()
	require.True(g.t, g.minFirstOffset <= status.FirstOffset && status.FirstOffset <= g.maxFirstOffset,
		"first offset %d of group %d, expected %d to %d", status.FirstOffset, g.id, g.minFirstOffset, g.maxFirstOffset)
	var sizeBytes uint64
	for offset := status.FirstOffset; offset < g.copiedOffset; offset++ {
		attempt := g.log[offset]
		g.requireRecordsOnAll(offset, attempt.record.data)
		if sizeBytes += uint64(len(attempt.record.data) + len(attempt.name)); len(attempt.record.data) >= api.SideloadThresholdBytes {
			sideFileCount++
		}
	}
	for _, n := range g.nodes {
		var local *api.GroupStatus
		waitUntil(g.t, fmt.Sprintf("%s has applied the log of group %d", n.options.Address, g.id), func() bool {
			local, _ = g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
			return local.GetEpoch() == status.Epoch
		})
		require.Equal(g.t, []uint64{status.FirstOffset, g.copiedOffset, sizeBytes, uint64(sideFileCount)},
			[]uint64{local.FirstOffset, local.NextOffset, local.LogSizeBytes, local.SideFileCount}, "offsets and size of group %d on %s", g.id, n.options.Address)
		check, err := n.CheckReplica(g.t.Context(), g.id, 0, 0)
		require.NoError(g.t, err)
		require.Empty(g.t, check.Errors, "recount of group %d on %s", g.id, n.options.Address)
	}
	return sideFileCount
}

// checkImportsResume finds the space, buffers or upload slots that a fault has leaked.
func (s *simulation) checkImportsResume() {
	for _, g := range s.groups {
		g.truncateBefore(g.copiedOffset)
	}
	s.waitForSideFiles(0)
	for _, n := range s.nodes {
		waitUntil(s.t, n.options.Address+" accounts for no side file", func() bool {
			stats := n.files.GetStats()
			return stats.PendingUnlinkCount == 0 && stats.DamagedCount == 0
		})
	}
	data := getRandomBytes()[:payloadBytes]
	for _, g := range s.groups {
		_, status := g.findLeader()
		waitUntil(s.t, "an import is accepted", func() bool {
			_, err := g.tryAppend(data, &api.AppendOptions{Epoch: status.Epoch, IdempotencyKey: "final"})
			return err == nil
		})
		g.requireRecordsOnAll(g.copiedOffset, data)
	}
	s.waitForSideFiles(len(s.groups))
}
