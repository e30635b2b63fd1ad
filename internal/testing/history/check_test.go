package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// The indexes of newValidGroup's operations.
const (
	batchAppend = iota
	importAppend
	duplicateAppend
	keyLookup
	mismatchedAppend
	unknownPresentAppend
	unknownAbsentAppend
	cursorUpdate
	refusedTruncation
	truncation
	leaderRead
	truncatedRead
	followerRead
	tailPage
	statusRead
)

// newValidGroup returns a sequential history that has every kind of result.
func newValidGroup() *Group {
	log := []Record{
		{Offset: 0, Content: Content{AppendID: 1, SizeBytes: 10, Digest: 100}},
		{Offset: 1, Content: Content{AppendID: 1, BatchIndex: 1, SizeBytes: 20, Digest: 101}, BatchEnd: true},
		{Offset: 2, Content: Content{AppendID: 2, SizeBytes: 1 << 20, Digest: 102}, BatchEnd: true, Sideloaded: true},
		{Offset: 3, Content: Content{AppendID: 4, SizeBytes: 30, Digest: 103}, BatchEnd: true},
	}
	const inlineBytes = 20 + 30 + 3*MetadataBytes
	size := Size{InlineBytes: inlineBytes, SideBytes: 1 << 20, SideFileCount: 1, LogSizeBytes: inlineBytes + 1<<20}
	g := &Group{Name: "test", Log: log, FirstOffset: 1, Operations: []Operation{
		batchAppend:     {Kind: KindAppend, AppendID: 1, Sent: []Content{log[0].Content, log[1].Content}, ExpectedOffset: new(uint64(0))},
		importAppend:    {Kind: KindAppend, AppendID: 2, Sent: []Content{log[2].Content}, Offset: 2, PreviousID: 1},
		duplicateAppend: {Kind: KindAppend, AppendID: 2, Sent: []Content{log[2].Content}, Offset: 2, IsDuplicate: true},
		keyLookup:       {Kind: KindLookupKey, AppendID: 2, Offset: 2, IsDuplicate: true},
		mismatchedAppend: {
			Kind: KindAppend, AppendID: 3, Sent: []Content{{AppendID: 3}}, ExpectedOffset: new(uint64(2)),
			Outcome: OutcomeRefused, Code: api.Code_CODE_OFFSET_MISMATCH, NextOffset: 3,
		},
		unknownPresentAppend: {Kind: KindAppend, AppendID: 4, Sent: []Content{log[3].Content}, Outcome: OutcomeUnknown},
		unknownAbsentAppend:  {Kind: KindAppend, AppendID: 5, Sent: []Content{{AppendID: 5}}, Outcome: OutcomeUnknown},
		cursorUpdate:         {Kind: KindSetCursor, Offset: 2},
		refusedTruncation:    {Kind: KindTruncate, Offset: 3, Outcome: OutcomeRefused, Code: api.Code_CODE_FORCE_REQUIRED},
		truncation:           {Kind: KindTruncate, Offset: 1},
		leaderRead:           {Kind: KindLeaderRead, Offset: 1, FirstOffset: 1, NextOffset: 3, Records: slices.Clone(log[1:3])},
		truncatedRead:        {Kind: KindLeaderRead, FirstOffset: 1, NextOffset: 4, Outcome: OutcomeRefused, Code: api.Code_CODE_TRUNCATED},
		followerRead:         {Kind: KindFollowerRead, MinOffset: 1, NextOffset: 2, Records: slices.Clone(log[:2])},
		tailPage:             {Kind: KindTail, Offset: 1, NextOffset: 4, Records: slices.Clone(log[1:])},
		statusRead:           {Kind: KindGetStatus, FirstOffset: 1, NextOffset: 4, CursorOffset: 2, Size: size},
	}}
	for index := range g.Operations {
		operation := &g.Operations[index]
		operation.CallTime, operation.ReturnTime = time.Duration(10*index), time.Duration(10*index+5)
		if operation.Outcome == "" {
			operation.Outcome = OutcomeOK
		}
	}
	for _, address := range []string{"a", "b", "c"} {
		g.Replicas = append(g.Replicas, Replica{Address: address, FirstOffset: 1, Records: slices.Clone(log[1:]), Size: size})
	}
	return g
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	require.Empty(t, newValidGroup().Check())
}

func TestCheckersRejectInvalidHistories(t *testing.T) {
	appendRecord := func(g *Group, content Content) { g.Log = append(g.Log, Record{Offset: 4, Content: content}) }
	for _, test := range []struct {
		name    string
		check   func(*Group) error
		corrupt func(*Group)
	}{
		{"lost record", checkAcknowledged, func(g *Group) { g.Log = g.Log[:2] }},
		{"altered record", checkAcknowledged, func(g *Group) { g.Log[2].Digest++ }},
		{"wrong acknowledged offset", checkAcknowledged, func(g *Group) { g.Operations[duplicateAppend].Offset++ }},
		{"record that nobody sent", checkSent, func(g *Group) { appendRecord(g, Content{AppendID: 99}) }},
		{"altered unacknowledged record", checkSent, func(g *Group) { g.Log[3].Digest++ }},
		{"gap in the offsets", checkSent, func(g *Group) { g.Log[3].Offset++ }},
		{"refused append in the log", checkRefused, func(g *Group) { appendRecord(g, Content{AppendID: 3}) }},
		{"partial batch", checkBatches, func(g *Group) { g.Log = g.Log[:1] }},
		{"batch boundary inside a batch", checkBatches, func(g *Group) { g.Log[0].BatchEnd = true }},
		{"duplicate record", checkDuplicates, func(g *Group) { appendRecord(g, g.Log[2].Content) }},
		{"reordered pipeline", checkOrder, func(g *Group) { g.Operations[importAppend].PreviousID = 4 }},
		{"follower read of an overwritten record", checkReads, func(g *Group) { g.Operations[followerRead].Records[1].AppendID = 5 }},
		{"follower read below min offset", checkReads, func(g *Group) { g.Operations[followerRead].MinOffset = 3 }},
		{"follower past the final log", checkReads, func(g *Group) { g.Operations[followerRead].NextOffset = 5 }},
		{"empty page before the end", checkReads, func(g *Group) { g.Operations[leaderRead].Records = nil }},
		{"tail that skips a record", checkReads, func(g *Group) { g.Operations[tailPage].Offset = 0 }},
		{"replica with other bytes", checkReplicas, func(g *Group) { g.Replicas[2].Records[1].Digest++ }},
		{"replica with another first offset", checkReplicas, func(g *Group) { g.Replicas[1].FirstOffset = 0 }},
		{"missing replica", checkReplicas, func(g *Group) { g.Replicas = g.Replicas[:2] }},
		{"side file counted twice", checkSizes, func(g *Group) { g.Replicas[1].SideBytes *= 2 }},
		{"one byte of drift", checkSizes, func(g *Group) { g.Replicas[0].LogSizeBytes++ }},
		{"status with uncommitted bytes", checkSizes, func(g *Group) { g.Operations[statusRead].Size.InlineBytes += 5 }},
		{"damaged bytes served", checkErrorCodes, func(g *Group) { g.Operations[followerRead].Code = api.Code_CODE_DIGEST_MISMATCH }},
		{"stale leader read", checkLinearizability, func(g *Group) { g.Operations[leaderRead].NextOffset = 2 }},
		{"stale status", checkLinearizability, func(g *Group) { g.Operations[statusRead].NextOffset = 3 }},
		{"lost truncation", checkLinearizability, func(g *Group) { g.Operations[statusRead].FirstOffset = 0 }},
		{"lost cursor", checkLinearizability, func(g *Group) { g.Operations[statusRead].CursorOffset = 0 }},
		{"truncation past the cursor", checkLinearizability, func(g *Group) { g.Operations[refusedTruncation].Outcome = OutcomeOK }},
		{"ignored condition", checkLinearizability, func(g *Group) { g.Operations[batchAppend].ExpectedOffset = new(uint64(1)) }},
		{"false offset mismatch", checkLinearizability, func(g *Group) { g.Operations[mismatchedAppend].ExpectedOffset = new(uint64(3)) }},
		{"forgotten key", checkLinearizability, func(g *Group) { g.Operations[keyLookup].IsDuplicate = false }},
		{"unreported duplicate", checkLinearizability, func(g *Group) { g.Operations[duplicateAppend].IsDuplicate = false }},
		{"follower read of an uncommitted record", checkLinearizability, func(g *Group) {
			read := &g.Operations[followerRead]
			read.NextOffset, read.CallTime, read.ReturnTime = 4, 66, 67
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := newValidGroup()
			test.corrupt(g)
			require.Error(t, test.check(g))
			require.NotEmpty(t, g.Check())
		})
	}
}
