package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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
	const metadataBytes = 12
	const inlineBytes = 20 + 30 + 3*metadataBytes
	size := Size{InlineBytes: inlineBytes, SideBytes: 1 << 20, SideFileCount: 1, LogSizeBytes: inlineBytes + 1<<20}
	g := &Group{Name: "test", Log: log, FirstOffset: 1, Operations: []Operation{
		batchAppend:     {Kind: KindAppend, AppendID: 1, Sent: []Content{log[0].Content, log[1].Content}, ExpectedOffset: new(uint64(0))},
		importAppend:    {Kind: KindAppend, AppendID: 2, Sent: []Content{log[2].Content}, Offset: 2, Previous: log[0].Content},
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
		if operation.MetadataBytes = metadataBytes; operation.Kind == KindAppend && operation.Outcome == OutcomeOK {
			operation.NextOffset = operation.Offset + uint64(len(operation.Sent))
		}
	}
	for _, address := range []string{"a", "b", "c"} {
		g.Replicas = append(g.Replicas, Replica{Address: address, FirstOffset: 1, Records: slices.Clone(log[1:]), Size: size})
	}
	return g
}

// requireViolations requires that build returns a valid history, and that check reports each change to it.
// A key of changes is the violated property, optionally followed by a slash and the case.
func requireViolations(t *testing.T, build func() *Group, check func(*Group) []error, changes map[string]func(*Group)) {
	t.Helper()
	require.Empty(t, check(build()))
	for name, change := range changes {
		g := build()
		change(g)
		property, _, _ := strings.Cut(name, "/")
		require.ErrorContains(t, errors.Join(check(g)...), fmt.Sprintf("violates %q", property), name)
	}
}

func TestCheckRejectsInvalidHistories(t *testing.T) {
	appendRecord := func(g *Group, content Content) { g.Log = append(g.Log, Record{Offset: 4, Content: content}) }
	requireViolations(t, newValidGroup, (*Group).Check, map[string]func(*Group){
		"durable/lost record":                             func(g *Group) { g.Log = g.Log[:2] },
		"one log/altered record":                          func(g *Group) { g.Log[2].Digest++ },
		"exactly once/wrong acknowledged offset":          func(g *Group) { g.Operations[duplicateAppend].Offset++ },
		"only sent records/record that nobody sent":       func(g *Group) { appendRecord(g, Content{AppendID: 99}) },
		"only sent records/altered unacknowledged record": func(g *Group) { g.Log[3].Digest++ },
		"consecutive offsets/gap in the offsets":          func(g *Group) { g.Log[3].Offset++ },
		"only sent records/refused append in the log":     func(g *Group) { appendRecord(g, Content{AppendID: 3}) },
		"atomic batch/partial batch": func(g *Group) {
			g.Operations[unknownPresentAppend].Sent = []Content{g.Log[3].Content, {AppendID: 4, BatchIndex: 1}}
		},
		"atomic batch/batch boundary inside a batch":       func(g *Group) { g.Log[0].BatchEnd = true },
		"exactly once/duplicate record":                    func(g *Group) { appendRecord(g, g.Log[2].Content) },
		"call order/reordered pipeline":                    func(g *Group) { g.Operations[batchAppend].Previous = g.Log[3].Content },
		"one log/follower read of an overwritten record":   func(g *Group) { g.Operations[followerRead].Records[1].AppendID = 5 },
		"min offset/follower read below min offset":        func(g *Group) { g.Operations[followerRead].MinOffset = 3 },
		"durable/follower past the final log":              func(g *Group) { g.Operations[followerRead].NextOffset = 5 },
		"consecutive offsets/empty page before the end":    func(g *Group) { g.Operations[leaderRead].Records = nil },
		"consecutive offsets/tail that skips a record":     func(g *Group) { g.Operations[tailPage].Offset = 0 },
		"equal replicas/replica with other bytes":          func(g *Group) { g.Replicas[2].Records[1].Digest++ },
		"equal replicas/replica with another first offset": func(g *Group) { g.Replicas[1].FirstOffset = 0 },
		"equal replicas/missing replica":                   func(g *Group) { g.Replicas = g.Replicas[:2] },
		"exact size/side file counted twice":               func(g *Group) { g.Replicas[1].SideBytes *= 2 },
		"exact size/one byte of drift":                     func(g *Group) { g.Replicas[0].LogSizeBytes++ },
		"exact size/status with uncommitted bytes":         func(g *Group) { g.Operations[statusRead].Size.InlineBytes += 5 },
		"exact size/inline record above the threshold":     func(g *Group) { g.Log[2].Sideloaded = false },
		"plausible errors/damaged bytes served":            func(g *Group) { g.Operations[followerRead].Code = api.Code_CODE_DIGEST_MISMATCH },
		"linearizability/stale leader read":                func(g *Group) { g.Operations[leaderRead].NextOffset = 2 },
		"linearizability/stale status":                     func(g *Group) { g.Operations[statusRead].NextOffset = 3 },
		"linearizability/lost truncation":                  func(g *Group) { g.Operations[statusRead].FirstOffset = 0 },
		"linearizability/lost cursor":                      func(g *Group) { g.Operations[statusRead].CursorOffset = 0 },
		"linearizability/truncation past the cursor":       func(g *Group) { g.Operations[refusedTruncation].Outcome = OutcomeOK },
		"linearizability/ignored condition":                func(g *Group) { g.Operations[batchAppend].ExpectedOffset = new(uint64(1)) },
		"linearizability/false offset mismatch":            func(g *Group) { g.Operations[mismatchedAppend].ExpectedOffset = new(uint64(3)) },
		"linearizability/forgotten key":                    func(g *Group) { g.Operations[keyLookup].IsDuplicate = false },
		"linearizability/unreported duplicate":             func(g *Group) { g.Operations[duplicateAppend].IsDuplicate = false },
		"linearizability/follower read of an uncommitted record": func(g *Group) {
			read := &g.Operations[followerRead]
			read.NextOffset, read.CallTime, read.ReturnTime = 4, 66, 67
		},
	})
}

func TestCheckWithoutFinalLogRejectsInvalidHistories(t *testing.T) {
	build := func() *Group { return &Group{Operations: newValidGroup().Operations} }
	requireViolations(t, build, (*Group).CheckWithoutFinalLog, map[string]func(*Group){
		"only sent records/altered": func(g *Group) { g.Operations[followerRead].Records[0].Digest++ },
		"only sent records/refused": func(g *Group) { g.Operations[unknownPresentAppend].Outcome = OutcomeRefused },
		"one log": func(g *Group) {
			g.Operations[leaderRead].Records[1].Content = g.Operations[unknownAbsentAppend].Sent[0]
		},
		"exactly once":             func(g *Group) { g.Operations[duplicateAppend].Offset = 4 },
		"no stale response/status": func(g *Group) { g.Operations[statusRead].NextOffset = 3 },
		"no stale response/append": func(g *Group) {
			g.Operations[duplicateAppend].IsDuplicate, g.Operations[importAppend].NextOffset = false, 4
		},
		"no stale response/error": func(g *Group) {
			g.Operations[truncatedRead].Code, g.Operations[truncatedRead].NextOffset = api.Code_CODE_NOT_WRITTEN, 2
		},
		"plausible errors": func(g *Group) { g.Operations[truncatedRead].Code = api.Code_CODE_GROUP_NOT_FOUND },
	})
}

func TestCheckAnswersRejectsInvalidCommands(t *testing.T) {
	const batch, unknown, fence, seal = 0, 1, 2, 3
	size, large := Size{InlineBytes: 6, LogSizeBytes: 6}, Content{SizeBytes: api.SideloadThresholdBytes}
	build := func() *Group {
		contents := []Content{{SizeBytes: 1}, {SizeBytes: 2}, {SizeBytes: 3}}
		return &Group{Log: []Record{{Content: contents[0]}, {Content: contents[1], Offset: 1}, {Content: contents[2], Offset: 2}}, Operations: []Operation{
			batch:   {Kind: KindAppend, CallTime: 1, ReturnTime: 2, Outcome: OutcomeOK, Sent: contents[:2], NextOffset: 2},
			unknown: {Kind: KindAppend, CallTime: 3, ReturnTime: 4, Outcome: OutcomeUnknown, Sent: contents[2:], Previous: contents[0]},
			fence:   {Kind: KindFence, CallTime: 5, ReturnTime: 6, Outcome: OutcomeOK, NextOffset: 3, Epoch: 1, Size: size},
			seal:    {Kind: KindGetStatus, CallTime: 7, ReturnTime: 8, Outcome: OutcomeOK, NextOffset: 3, Epoch: 1, IsSealed: true, Size: size, StoredBytes: 9},
		}}
	}
	requireViolations(t, build, (*Group).CheckAnswers, map[string]func(*Group){
		"majority":                   func(g *Group) { g.Outages = []Interval{{0, 3}} },
		"deletion":                   func(g *Group) { g.DeletionTime = 6 },
		"durable":                    func(g *Group) { g.Log = g.Log[:1] },
		"real-time order":            func(g *Group) { g.Operations[unknown].CallTime = 9 },
		"expected offset":            func(g *Group) { g.Operations[unknown].ExpectedOffset = new(uint64(1)) },
		"call order/unknown outcome": func(g *Group) { g.Operations[batch].Previous = g.Log[2].Content },
		"call order/missing file":    func(g *Group) { g.Operations[batch].Previous, g.Operations[batch].NeedsPrevious = large, true },
		"call order/acknowledged upload": func(g *Group) {
			g.Log[2].Content, g.Operations[batch].Previous = large, large
			g.Operations[unknown] = Operation{Kind: KindAppend, ReturnTime: 4, Outcome: OutcomeOK, Sent: []Content{large}, Offset: 2, NextOffset: 3}
		},
		"call order/unknown upload": func(g *Group) {
			g.Log[2].Content, g.Operations[batch].Previous = large, large
			g.Operations[unknown] = Operation{Kind: KindAppend, ReturnTime: 4, Outcome: OutcomeUnknown, Sent: []Content{large}}
		},
		"seal/short log":        func(g *Group) { g.Operations[seal].NextOffset = 2 },
		"seal/late append":      func(g *Group) { g.Operations[unknown].CallTime = 9 },
		"fence/late append":     func(g *Group) { g.Operations[unknown].CallTime = 7 },
		"fence/short log":       func(g *Group) { g.Operations[fence].NextOffset = 2 },
		"fence/repeated epoch":  func(g *Group) { g.Operations[seal].Kind = KindFence },
		"truncation on request": func(g *Group) { g.Operations[seal].FirstOffset = 1 },
		"cursor":                func(g *Group) { g.Operations[seal].FirstOffset = 1 },
		"skip": func(g *Group) {
			g.AddOperation(Operation{Kind: KindSkip, CallTime: 9, ReturnTime: 10, Outcome: OutcomeOK, Offset: 5})
		},
		"byte limit":        func(g *Group) { g.Retention = &api.Retention{MaxBytes: 8} },
		"no stale response": func(g *Group) { g.Operations[seal].Epoch = 0 },
	})
}

func TestCheckAnswersRejectsInvalidRetention(t *testing.T) {
	const second, status = time.Second, 3
	newAppend := func(callTime time.Duration, offset, sizeBytes uint64) Operation {
		return Operation{
			Kind: KindAppend, CallTime: callTime, ReturnTime: callTime + second, Outcome: OutcomeOK,
			Sent: []Content{{SizeBytes: sizeBytes}}, Offset: offset, NextOffset: offset + 1, IsSnapshot: offset == 1,
		}
	}
	// A record of 4 bytes has expired, and a snapshot and a later record are left.
	build := func() *Group {
		return &Group{
			Retention: &api.Retention{MaxAgeMs: 5000}, RecordTimes: map[uint64]time.Duration{1: 5 * second}, SteadyIntervals: []Interval{{0, 10 * second}},
			Operations: []Operation{newAppend(second, 0, 4), newAppend(5*second, 1, 2), newAppend(6*second, 2, 3), {
				Kind: KindGetStatus, CallTime: 8 * second, ReturnTime: 9 * second, Outcome: OutcomeOK, FirstOffset: 1, NextOffset: 3,
				Size: Size{InlineBytes: 5, LogSizeBytes: 5}, Snapshot: &api.Snapshot{Offset: 1, CoversBefore: 1},
			}},
		}
	}
	requireViolations(t, build, (*Group).CheckAnswers, map[string]func(*Group){
		"max age":             func(g *Group) { g.Retention.MaxAgeMs = 9000 },
		"record time/early":   func(g *Group) { g.RecordTimes[1] = 4 * second },
		"record time/late":    func(g *Group) { g.RecordTimes[1] = 12 * second },
		"drop oldest":         func(g *Group) { g.Retention = &api.Retention{MaxBytes: 9, DropOldest: true} },
		"snapshot/young":      func(g *Group) { g.Operations[status].Snapshot = nil },
		"snapshot/incomplete": func(g *Group) { g.Operations[status].Snapshot.CoversBefore = 0 },
		"snapshot/within the limit": func(g *Group) {
			g.Retention, g.Operations[status].Snapshot = &api.Retention{MaxBytes: 3, DropOldest: true}, nil
		},
		"exactly once/forgotten key": func(g *Group) { g.AddOperation(newAppend(10*second, 3, 4)) },
	})
}

func TestCheckAnswersRejectsInvalidSearches(t *testing.T) {
	build := func() *Group {
		return &Group{RecordTimes: map[uint64]time.Duration{0: 1, 1: 5, 2: 5}, Operations: []Operation{
			{Kind: KindFollowerSearch, CallTime: 6, ReturnTime: 7, Outcome: OutcomeOK, SearchTime: 6, Offset: 3, NextOffset: 3},
			{Kind: KindLeaderSearch, CallTime: 8, ReturnTime: 9, Outcome: OutcomeOK, SearchTime: 5, Offset: 1, NextOffset: 3},
		}}
	}
	requireViolations(t, build, (*Group).CheckAnswers, map[string]func(*Group){
		"start time/early":          func(g *Group) { g.Operations[1].Offset = 0 },
		"start time/skipped record": func(g *Group) { g.Operations[1].Offset = 2 },
		"start time/beyond the end": func(g *Group) { g.Operations[0].Offset = 4 },
		"no stale response":         func(g *Group) { g.Operations[1].NextOffset = 2 },
	})
}
