package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestConditionalAppends(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	f.run("ShareABatch", testConsecutiveOffsetsShareABatch)
	f.run("ExpiredCalls", testExpiredCallShiftsNoExpectedOffset)
	f.run("RefusedAttempt", testRefusedAttemptShiftsNoExpectedOffset)
	f.run("OutdatedCalls", testOutdatedCallsDelayNoAppend)
	f.run("OrderedAppender", testOrderedAppenderSkipsCallsAfterAMismatch)
	f.run("Faults", testExpectedOffsetsHoldUnderFaults)
	f.run("Model", func(t *testing.T, f *fixture) { checkConditionalAppends(t, f, false) })
	f.run("ModelWithLostResponses", func(t *testing.T, f *fixture) { checkConditionalAppends(t, f, true) })
}

func TestConditionalAppendsToThePreviousRelease(t *testing.T) {
	t.Parallel()
	checkConditionalAppends(t, startFixture(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.FourthRelease)}), false)
}

func startConditionalAppend(ctx context.Context, group *client.Group, offset uint64) pendingAppend {
	return startAppend(ctx, group, fmt.Sprint(offset), client.WithExpectedOffset(offset))
}

func requireAppendedAt(t *testing.T, offset uint64, wait pendingAppend) {
	result, err := wait()
	require.NoError(t, err)
	require.Equal(t, offset, result.Offset)
}

func requireRefusedAppend(t *testing.T, code api.Code, wait pendingAppend) {
	_, err := wait()
	requireRefused(t, err, code)
}

func testConsecutiveOffsetsShareABatch(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	second, third := startConditionalAppend(f.ctx, group, 1), startConditionalAppend(f.ctx, group, 2)
	release()
	requireAppendedAt(t, 1, second)
	requireAppendedAt(t, 2, third)
	page, err := group.Read(f.ctx, 1, client.ReadOptions{})
	require.NoError(t, err)
	require.False(t, page.Records[0].BatchEnd)
}

func testExpiredCallShiftsNoExpectedOffset(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	ctx, cancel := context.WithCancel(f.ctx)
	expiredFirst, kept := startConditionalAppend(ctx, group, 0), startConditionalAppend(f.ctx, group, 1)
	expiredLater, behindGap := startConditionalAppend(ctx, group, 2), startConditionalAppend(f.ctx, group, 3)
	cancel()
	requireRefusedAppend(t, api.Code_CODE_TIMEOUT, expiredFirst)
	requireRefusedAppend(t, api.Code_CODE_TIMEOUT, expiredLater)
	release()
	requireAppendedAt(t, 1, kept)
	requireRefusedAppend(t, api.Code_CODE_CONFLICT, behindGap)
	require.Equal(t, []string{"first", "1"}, f.readAll(group))
}

func testOutdatedCallsDelayNoAppend(t *testing.T, f *fixture) {
	const callCount = 4 * api.MaxProducerWindow
	isSending, gate := make(chan struct{}), make(chan struct{})
	var isBlocking atomic.Bool
	var lastRequest atomic.Pointer[api.AppendRequest]
	group := f.reopen(f.createGroup(), streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: func(message any) error {
		if isBlocking.Swap(false) {
			close(isSending)
			<-gate
		}
		var requests api.AppendRequests
		err := requests.UnmarshalVT(message.(*api.AppendRequests).ProtoReflect().GetUnknown())
		if last := requests.Requests[len(requests.Requests)-1]; string(last.Records[0].Data) == "second" {
			lastRequest.CompareAndSwap(nil, last)
		}
		return err
	}}.buildConfig())
	f.append(group, "first")
	isBlocking.Store(true)
	outdated := []pendingAppend{startConditionalAppend(f.ctx, group, 0)}
	<-isSending
	for range callCount {
		outdated = append(outdated, startConditionalAppend(f.ctx, group, 0))
	}
	second := startAppend(f.ctx, group, "second")
	close(gate)
	requireAppendedAt(t, 1, second)
	for _, wait := range outdated {
		requireRefusedAppend(t, api.Code_CODE_OFFSET_MISMATCH, wait)
	}
	producer := lastRequest.Load().Options.Producer
	require.Zero(t, producer.PreviousSequence)
	require.Greater(t, producer.Sequence-producer.MinSequence, uint64(api.MaxProducerWindow), "it has waited for the refusals")
}

func testOrderedAppenderSkipsCallsAfterAMismatch(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	appender := group.NewOrderedAppender()
	failed := startOrderedAppend(f.ctx, appender, "failed", client.WithExpectedOffset(0))
	sameBatch := startOrderedAppend(f.ctx, appender, "same batch", client.WithExpectedOffset(1))
	nextBatch := startOrderedAppend(f.ctx, appender, "next batch", client.WithExpectedOffset(0))
	release()
	requireRefused(t, <-failed, api.Code_CODE_OFFSET_MISMATCH)
	requireRefused(t, <-sameBatch, api.Code_CODE_CONFLICT)
	requireRefused(t, <-nextBatch, api.Code_CODE_CONFLICT)
	require.Equal(t, []string{"first"}, f.readAll(group))
}

// checkConditionalAppends requires that pipelined calls have the results that they would have one at a time.
func checkConditionalAppends(t *testing.T, f *fixture, losesResponses bool) {
	var messageCount atomic.Int64
	group := f.reopen(f.createGroup(), streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: func(any) error {
		if losesResponses && messageCount.Add(1)%23 == 0 {
			return errInjected
		}
		return nil
	}}.buildConfig())
	random := rand.New(rand.NewPCG(3, 4))
	var records []string
	var checks []func()
	for range 60 {
		// A run starts at the end of the log, before it or after it. With lost responses, a batch that is in doubt
		// fails as a whole, so no run then crosses the end of the log.
		isPlain, offset, callCount := random.IntN(4) == 0, max(len(records)+3*random.IntN(5)-6, 0), 1+random.IntN(10)
		if losesResponses && offset != len(records) {
			offset, callCount = max(len(records)-2, 0), 1
		}
		for range callCount {
			data, expectedOffset, nextOffset := fmt.Sprint("call ", len(checks)), offset, len(records)
			var options []client.AppendOption
			if offset++; !isPlain {
				options = append(options, client.WithExpectedOffset(uint64(expectedOffset)))
			}
			wait := startAppend(f.ctx, group, data, options...)
			if isPlain || expectedOffset == nextOffset {
				records, checks = append(records, data), append(checks, func() { requireAppendedAt(t, uint64(nextOffset), wait) })
				continue
			}
			checks = append(checks, func() {
				_, err := wait()
				require.Equal(t, api.Code_CODE_OFFSET_MISMATCH, api.GetCode(err), data)
				require.NotEqualValues(t, expectedOffset, api.AsError(err).NextOffset, data)
			})
		}
	}
	for _, check := range checks {
		check()
	}
	require.Equal(t, records, f.readAll(group))
}

// buildRefusingConfig makes the node refuse the requests that shouldRefuse selects, as it would under an overload. receive may be nil.
func buildRefusingConfig(shouldRefuse func() bool, receive func() error) client.Config {
	return streamHooks{
		method: api.Log_AppendStream_FullMethodName,
		beforeSend: func(message any) error {
			outgoing, requests := message.(*api.AppendRequests), &api.AppendRequests{}
			err := requests.UnmarshalVT(outgoing.ProtoReflect().GetUnknown())
			outgoing.Reset()
			outgoing.Requests = requests.Requests
			if shouldRefuse() {
				outgoing.Requests[0].Options.Epoch = 7
			}
			return err
		},
		afterReceive: func(message any) error {
			for _, response := range message.(*api.AppendResponses).Responses {
				if response.Error.GetCode() == api.Code_CODE_FENCED {
					response.Error = api.Refusedf(api.Code_CODE_OVERLOADED, "injected")
				}
			}
			if receive != nil {
				return receive()
			}
			return nil
		},
	}.buildConfig()
}

// A call that expires during an attempt keeps its record until the node has refused that attempt.
func testRefusedAttemptShiftsNoExpectedOffset(t *testing.T, f *fixture) {
	isSending, gate, sendCount := make(chan struct{}), make(chan struct{}), 0
	group := f.reopen(f.createGroup(), buildRefusingConfig(func() bool {
		if sendCount++; sendCount <= 2 {
			isSending <- struct{}{}
			<-gate
		}
		return sendCount == 2
	}, nil))
	f.getStatus(group)
	first := startAppend(f.ctx, group, "first")
	<-isSending
	ctx, cancel := context.WithCancel(f.ctx)
	kept, expired, behindGap := startConditionalAppend(f.ctx, group, 1), startConditionalAppend(ctx, group, 2), startConditionalAppend(f.ctx, group, 3)
	gate <- struct{}{}
	<-isSending
	cancel()
	_, err := expired()
	requireError(t, err, api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_UNKNOWN)
	close(gate)
	requireAppendedAt(t, 0, first)
	requireAppendedAt(t, 1, kept)
	requireRefusedAppend(t, api.Code_CODE_CONFLICT, behindGap)
	require.Equal(t, []string{"first", "1"}, f.readAll(group))
}

// Whatever becomes of the other calls, a record is in the log once at most, in call order, and at its expected offset.
func testExpectedOffsetsHoldUnderFaults(t *testing.T, f *fixture) {
	var sendCount, receiveCount atomic.Int64
	reader := f.createGroup()
	group := f.reopen(reader, buildRefusingConfig(func() bool { return sendCount.Add(1)%5 == 0 }, func() error {
		if count := receiveCount.Add(1); count%17 == 0 {
			return errInjected
		} else if count%7 == 0 {
			time.Sleep(60 * time.Millisecond) // Calls expire during their attempts.
		}
		return nil
	}))
	random := rand.New(rand.NewPCG(5, 6))
	var pending []pendingAppend
	expectedOffsets := map[int]uint64{}
	for range 25 {
		nextOffset := f.getStatus(reader).NextOffset
		for range 4 {
			isPlain, offset := random.IntN(5) == 0, nextOffset-min(nextOffset, uint64(max(random.IntN(8)-4, 0)))
			for range 1 + random.IntN(6) {
				ctx, options := f.ctx, []client.AppendOption(nil)
				if random.IntN(8) == 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, 10*time.Millisecond)
					t.Cleanup(cancel)
				}
				if !isPlain {
					options, expectedOffsets[len(pending)] = append(options, client.WithExpectedOffset(offset)), offset
				}
				pending = append(pending, startAppend(ctx, group, strconv.Itoa(len(pending)), options...))
				offset++
			}
			nextOffset = max(nextOffset, offset)
		}
		_, _ = pending[len(pending)-1]()
	}
	f.append(group, "end")
	records, previous := f.readAll(reader), -1
	for offset, record := range records[:len(records)-1] {
		index, err := strconv.Atoi(record)
		require.NoError(t, err)
		require.Greater(t, index, previous)
		if expected, isConditional := expectedOffsets[index]; isConditional {
			require.EqualValues(t, expected, offset, "call %d", index)
		}
		if _, err := pending[index](); err != nil {
			require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, api.AsError(err).Outcome, "call %d: %v", index, err)
		}
		previous = index
	}
	for index, wait := range pending {
		if result, err := wait(); err == nil {
			require.Equal(t, strconv.Itoa(index), records[result.Offset])
		}
	}
}
