package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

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
	var responseCount atomic.Int64
	group := f.reopen(f.createGroup(), streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: func(message any) error {
		responseCount.Add(int64(len(message.(*api.AppendResponses).Responses)))
		return nil
	}}.buildConfig())
	f.append(group, "first")
	var outdated []pendingAppend
	for range callCount {
		outdated = append(outdated, startConditionalAppend(f.ctx, group, 0))
	}
	requireAppendedAt(t, 1, startAppend(f.ctx, group, "second"))
	for _, wait := range outdated {
		requireRefusedAppend(t, api.Code_CODE_OFFSET_MISMATCH, wait)
	}
	require.EqualValues(t, callCount+2, responseCount.Load(), "an append was sent twice")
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

// A call that expires during an attempt keeps its record until the node has refused that attempt.
func testRefusedAttemptShiftsNoExpectedOffset(t *testing.T, f *fixture) {
	isSending, gate := make(chan struct{}), make(chan struct{})
	var isRefusing atomic.Bool
	var sendCount atomic.Int64
	group := f.reopen(f.createGroup(), streamHooks{
		method: api.Log_AppendStream_FullMethodName,
		beforeSend: func(message any) error {
			outgoing, requests := message.(*api.AppendRequests), &api.AppendRequests{}
			err := requests.UnmarshalVT(outgoing.ProtoReflect().GetUnknown())
			if isRefusing.Load() {
				// The node refuses the wrong epoch, which afterReceive turns into a transient refusal.
				outgoing.Reset()
				outgoing.Requests, requests.Requests[0].Options.Epoch = requests.Requests, 7
			}
			if sendCount.Add(1) <= 2 {
				isSending <- struct{}{}
				<-gate
			}
			return err
		},
		afterReceive: func(message any) error {
			for _, response := range message.(*api.AppendResponses).Responses {
				if response.Error.GetCode() == api.Code_CODE_FENCED {
					response.Error = api.Refusedf(api.Code_CODE_OVERLOADED, "injected")
				}
			}
			return nil
		},
	}.buildConfig())
	f.getStatus(group)
	first := startAppend(f.ctx, group, "first")
	<-isSending
	ctx, cancel := context.WithCancel(f.ctx)
	kept, expired, behindGap := startConditionalAppend(f.ctx, group, 1), startConditionalAppend(ctx, group, 2), startConditionalAppend(f.ctx, group, 3)
	isRefusing.Store(true)
	gate <- struct{}{}
	<-isSending
	cancel()
	_, err := expired()
	requireError(t, err, api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_UNKNOWN)
	isRefusing.Store(false)
	close(gate)
	requireAppendedAt(t, 0, first)
	requireAppendedAt(t, 1, kept)
	requireRefusedAppend(t, api.Code_CODE_CONFLICT, behindGap)
	require.Equal(t, []string{"first", "1"}, f.readAll(group))
}
