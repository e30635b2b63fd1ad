package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestAppend(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.run("Options", testAppendOptions)
	f.run("InvalidInput", testAppendInvalidInput)
	f.run("OrderOfMixedKinds", testAppendOrderOfMixedKinds)
	f.run("Coalescing", testAppendCoalescing)
	f.run("LostAnswers", testAppendLostAnswers)
	f.run("StickyUnknown", testAppendStickyUnknown)
	f.run("ExpiredProducer", testAppendExpiredProducer)
	f.run("ExpiredKey", testAppendExpiredKey)
	f.run("ExpiredCall", testAppendExpiredCall)
	f.run("SlowAnswer", testAppendSlowAnswer)
	f.run("BufferLimitAndClose", testAppendBufferLimitAndClose)
	f.run("StalledGroup", testAppendStalledGroup)
	f.run("RecreatedGroup", testAppendRecreatedGroup)
}

func testAppendOptions(t *testing.T, f *fixture) {
	group := f.createGroup()
	first := f.append(group, "a", client.WithKey("key"), client.WithMetadata([]byte("meta")))
	repeated := f.append(group, "a", client.WithKey("key"), client.WithMetadata([]byte("meta")))
	require.False(t, first.Duplicate)
	first.Duplicate = true
	require.Equal(t, first, repeated)
	_, err := group.Append(f.ctx, []byte("other"), client.WithKey("key"))
	requireRefused(t, err, api.Code_CODE_KEY_CONFLICT)
	found, err := group.LookupKey(f.ctx, "key")
	require.NoError(t, err)
	require.Equal(t, api.ComputeDigest([]byte("a")), found.Digest)

	_, err = group.Append(f.ctx, []byte("b"), client.WithExpectedOffset(0))
	requireRefused(t, err, api.Code_CODE_OFFSET_MISMATCH)
	require.EqualValues(t, 1, api.AsError(err).NextOffset)
	_, err = group.Append(f.ctx, []byte("b"), client.WithDigest(api.ComputeDigest(nil)))
	requireRefused(t, err, api.Code_CODE_DIGEST_MISMATCH)
	result, err := group.AppendBatch(f.ctx, []*api.NewRecord{{Data: []byte("b")}, {}}, client.WithExpectedOffset(1))
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Offset)

	page, err := group.Read(f.ctx, 0, client.ReadOptions{Follower: true, MinOffset: 3})
	require.NoError(t, err)
	require.Equal(t, "meta", string(page.Records[0].Metadata))
	require.Equal(t, []bool{true, false, true}, []bool{page.Records[0].BatchEnd, page.Records[1].BatchEnd, page.Records[2].BatchEnd})
	require.Equal(t, []string{"a", "b", ""}, f.readAll(group))
}

func testAppendInvalidInput(t *testing.T, f *fixture) {
	group := f.createGroup()
	_, err := group.Append(f.ctx, nil, client.WithMetadata(make([]byte, api.MaxMetadataBytes+1)))
	requireRefused(t, err, api.Code_CODE_TOO_LARGE)
	_, err = group.Append(f.ctx, nil, client.WithKey("\xff"))
	requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
	_, err = group.AppendBatch(f.ctx, nil)
	requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
	_, err = group.AppendBatch(f.ctx, []*api.NewRecord{{Data: make([]byte, api.MaxBatchBytes)}, {Data: []byte("x")}})
	requireRefused(t, err, api.Code_CODE_TOO_LARGE)
	_, err = f.client.OpenGroup(f.ctx, "missing")
	requireRefused(t, err, api.Code_CODE_GROUP_NOT_FOUND)
	_, err = f.client.OpenGroup(f.ctx, "a/b")
	requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
	_, err = client.New(client.Config{Addresses: []string{"no-port"}})
	requireRefused(t, err, api.Code_CODE_INVALID_ARGUMENT)
	require.Empty(t, f.readAll(group))

	largest := make([]*api.NewRecord, api.MaxBatchRecords)
	data := make([]byte, api.MaxBatchBytes/api.MaxBatchRecords)
	for i := range largest {
		largest[i] = &api.NewRecord{Data: data, Digest: api.ComputeDigest(data)}
	}
	_, err = group.AppendBatch(f.ctx, largest)
	require.NoError(t, err)
}

// Refused appends and duplicates leave gaps in the producer's sequences, and
// large records take another path. None of them may reorder the rest.
func testAppendOrderOfMixedKinds(t *testing.T, f *fixture) {
	group := f.createGroup()
	f.append(group, "keyed", client.WithKey("used"))
	expected := []string{"keyed"}
	var pending []pendingAppend
	for i := range 600 {
		data := fmt.Sprint(i)
		var options []client.AppendOption
		switch {
		case i%50 == 10:
			startAppend(f.ctx, group, "refused", client.WithExpectedOffset(0))
		case i%50 == 20:
			startAppend(f.ctx, group, "keyed", client.WithKey("used"))
		case i%200 == 30:
			data += strings.Repeat("x", api.SideloadThresholdBytes)
		case i%3 == 0:
			options = append(options, client.WithExpectedOffset(uint64(len(expected))))
		}
		pending, expected = append(pending, startAppend(f.ctx, group, data, options...)), append(expected, data)
	}
	for i, wait := range pending {
		result, err := wait()
		require.NoError(t, err)
		require.EqualValues(t, i+1, result.Offset)
	}
	require.Equal(t, expected, f.readAll(group))
}

// blockFirstSend returns a handle whose client has one append blocked in its
// sender until release is called.
func blockFirstSend(f *fixture, group *client.Group, maxBufferedBytes int64) (blocked *client.Group, first pendingAppend, release func()) {
	isSending, gate := make(chan struct{}), make(chan struct{})
	notify := sync.OnceFunc(func() { close(isSending) })
	config := streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: func(any) error {
		notify()
		<-gate
		return nil
	}}.buildConfig()
	config.MaxBufferedBytes = maxBufferedBytes
	blocked = f.reopen(group, config)
	f.getStatus(blocked)
	first = startAppend(f.ctx, blocked, "first")
	<-isSending
	release = sync.OnceFunc(func() { close(gate) })
	f.t.Cleanup(release)
	return blocked, first, release
}

func testAppendCoalescing(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	startAppend(f.ctx, group, "a")
	startAppend(f.ctx, group, "b", client.WithMetadata([]byte("m")))
	startAppend(f.ctx, group, "c", client.WithKey("key"))
	group.AppendBatchAsync(f.ctx, []*api.NewRecord{{Data: []byte("d")}}, func(client.AppendResult, error) {})
	last := startAppend(f.ctx, group, "e")
	release()
	_, err := last()
	require.NoError(t, err)
	page, err := group.Read(f.ctx, 0, client.ReadOptions{})
	require.NoError(t, err)
	var layout string
	for _, record := range page.Records {
		if layout += string(record.Data); record.BatchEnd {
			layout += "|"
		}
	}
	require.Equal(t, "first|ab|c|d|e|", layout)
}

func testAppendLostAnswers(t *testing.T, f *fixture) {
	var messageCount atomic.Int64
	group := f.reopen(f.createGroup(), streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: func(any) error {
		if messageCount.Add(1)%3 == 1 {
			return errInjected
		}
		return nil
	}}.buildConfig())
	var expected []string
	for range 10 {
		var pending []pendingAppend
		for i := range 20 {
			data := fmt.Sprint(len(expected))
			var options []client.AppendOption
			if i%4 == 0 {
				options = append(options, client.WithExpectedOffset(uint64(len(expected))))
			}
			pending, expected = append(pending, startAppend(f.ctx, group, data, options...)), append(expected, data)
		}
		for i, wait := range pending {
			result, err := wait()
			require.NoError(t, err)
			require.EqualValues(t, len(expected)-len(pending)+i, result.Offset)
			require.False(t, result.Duplicate)
		}
	}
	require.Equal(t, expected, f.readAll(group))
}

func testAppendStickyUnknown(t *testing.T, f *fixture) {
	group := f.createGroup()
	_, err := group.Seal(f.ctx, 0)
	require.NoError(t, err)
	unlucky := f.reopen(group, streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: failOnce(matchAny)}.buildConfig())
	_, err = unlucky.Append(f.ctx, nil)
	requireError(t, err, api.Code_CODE_SEALED, api.Outcome_OUTCOME_UNKNOWN)
	_, err = unlucky.Append(f.ctx, nil)
	requireRefused(t, err, api.Code_CODE_SEALED)
}

// evictProducers appends under more producer IDs than a group remembers.
func evictProducers(f *fixture, group *client.Group) error {
	connection, err := grpc.NewClient(group.GetRoute().Leader, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer connection.Close()
	firstID := 1 + f.getStatus(group).NextOffset
	var appends errgroup.Group
	appends.SetLimit(100)
	for i := range uint64(1500) {
		appends.Go(func() error {
			_, err := api.NewLogClient(connection).Append(f.ctx, &api.AppendRequest{
				Group: group.Name(), Records: []*api.NewRecord{{}},
				Options: &api.AppendOptions{Producer: &api.Producer{Id: firstID + i, Sequence: 1, MinOffset: math.MaxUint64}},
			})
			return err
		})
	}
	return appends.Wait()
}

func testAppendExpiredProducer(t *testing.T, f *fixture) {
	group := f.createGroup()
	f.append(group, "idle")
	require.NoError(t, evictProducers(f, group))
	f.append(group, "renewed")
	require.NoError(t, evictProducers(f, group))
	_, err := group.Upload(f.ctx, strings.NewReader("uploaded"), 8)
	require.NoError(t, err)

	// The answer to a successful attempt is lost, and its producer is evicted before the retry.
	openUnlucky := func() *client.Group {
		return f.reopen(group, streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: failOnce(func(message any) bool {
			response := message.(*api.AppendResponses).Responses[0]
			return response.Error == nil && !response.Duplicate && evictProducers(f, group) == nil
		})}.buildConfig())
	}
	_, err = openUnlucky().Append(f.ctx, []byte("forgotten"))
	requireError(t, err, api.Code_CODE_PRODUCER_EXPIRED, api.Outcome_OUTCOME_UNKNOWN)
	f.append(openUnlucky(), "keyed", client.WithKey("key"))

	records := slices.DeleteFunc(f.readAll(group), func(data string) bool { return data == "" })
	require.Equal(t, []string{"idle", "renewed", "uploaded", "forgotten", "keyed"}, records)
}

// A missing key refutes a doubtful attempt only while that key cannot have been evicted.
func testAppendExpiredKey(t *testing.T, f *fixture) {
	group, records := f.createGroup(), slices.Repeat([]*api.NewRecord{{}}, api.MaxBatchRecords)
	// The first attempt has an unknown outcome and appends nothing. Other writers then add at least recordCount records.
	appendAfterDoubt := func(method string, sizeBytes, recordCount int) error {
		appendOthers := sync.OnceValue(func() (err error) {
			for count := 0; count < recordCount && err == nil; count += len(records) {
				_, err = group.AppendBatch(f.ctx, records)
			}
			return errors.Join(err, evictProducers(f, group))
		})
		failAttempt := failOnce(func(any) bool { return assert.NoError(t, appendOthers()) })
		hooks := streamHooks{method: method, beforeSend: failAttempt}
		if method == api.Log_Upload_FullMethodName {
			var once sync.Once
			hooks.beforeSend = func(message any) error {
				if request, _ := message.(*api.UploadRequest); request.GetCommit() != nil {
					once.Do(func() { request.Step = nil })
				}
				return nil
			}
			hooks.replaceError = func(err error) error {
				if api.GetCode(err) == api.Code_CODE_INVALID_ARGUMENT {
					return cmp.Or(failAttempt(nil), err)
				}
				return err
			}
		}
		_, err := f.reopen(group, hooks.buildConfig()).Append(f.ctx, make([]byte, sizeBytes), client.WithKey(fmt.Sprint(method, recordCount)))
		return err
	}
	for method, sizeBytes := range map[string]int{api.Log_AppendStream_FullMethodName: 1, api.Log_Upload_FullMethodName: api.MaxBatchBytes + 1} {
		err := appendAfterDoubt(method, sizeBytes, replica.MaxKeyCount)
		// The client counts offsets, so it treats these keyless records like keys. A fix needs keyed records for the next assertion.
		knownbug.ExpectFailure(t, "A doubtful keyed retry can fail although its key has not expired", err)
		requireError(t, err, api.Code_CODE_PRODUCER_EXPIRED, api.Outcome_OUTCOME_UNKNOWN)
		require.NoError(t, appendAfterDoubt(method, sizeBytes, 0))
	}
}

func testAppendExpiredCall(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	ctx, cancel := context.WithCancel(f.ctx)
	startAppend(f.ctx, group, "before")
	expired := startAppend(ctx, group, "expired")
	after := startAppend(f.ctx, group, "after")
	cancel()
	_, err := expired()
	requireRefused(t, err, api.Code_CODE_TIMEOUT)
	require.ErrorIs(t, err, context.Canceled)
	release()
	result, err := after()
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Offset)
	require.Equal(t, []string{"first", "before", "after"}, f.readAll(group))
}

func testAppendSlowAnswer(t *testing.T, f *fixture) {
	var sendCount atomic.Int64
	group := f.reopen(f.createGroup(), streamHooks{
		method:       api.Log_AppendStream_FullMethodName,
		beforeSend:   func(any) error { sendCount.Add(1); return nil },
		afterReceive: func(any) error { time.Sleep(2 * time.Second); return nil },
	}.buildConfig())
	term := f.getStatus(group).Term
	if f.append(group, "slow").Term == term {
		require.EqualValues(t, 1, sendCount.Load(), "an append to an unchanged leader was resent")
	}
	require.Equal(t, []string{"slow"}, f.readAll(group))
}

func testAppendBufferLimitAndClose(t *testing.T, f *fixture) {
	group, first, release := blockFirstSend(f, f.createGroup(), 1)
	ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	_, err := group.Append(ctx, []byte("over the limit"))
	requireRefused(t, err, api.Code_CODE_TIMEOUT)
	release()
	f.append(group, "second")
	_, err = first()
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second"}, f.readAll(group))

	own := f.createGroup()
	var doneCount atomic.Int64
	for range 1000 {
		own.AppendAsync(f.ctx, nil, func(client.AppendResult, error) { doneCount.Add(1) })
	}
	require.NoError(t, f.client.Close())
	require.EqualValues(t, 1000, doneCount.Load())
	_, err = own.Append(f.ctx, nil)
	require.ErrorIs(t, err, client.ErrClosed)
}

func testAppendStalledGroup(t *testing.T, f *fixture) {
	const limitBytes = 64 << 10
	// The group stalls behind its first append, an upload that cannot start.
	gate := make(chan struct{})
	config := streamHooks{method: api.Log_Upload_FullMethodName, beforeSend: func(any) error {
		<-gate
		return nil
	}}.buildConfig()
	config.MaxBufferedBytes = limitBytes
	groups := f.createGroups(2)
	groups, err := f.newClient(config).OpenGroups(f.ctx, []string{groups[0].Name(), groups[1].Name()})
	require.NoError(t, err)
	release := sync.OnceFunc(func() { close(gate) })
	t.Cleanup(release)
	stalled, healthy := groups[0], groups[1]
	first := startAppend(f.ctx, stalled, string(make([]byte, api.SideloadThresholdBytes)))
	const appendCount = 2 * limitBytes >> 10
	var appends errgroup.Group
	for range appendCount {
		appends.Go(func() error {
			_, err := stalled.Append(f.ctx, make([]byte, 1<<10))
			return err
		})
	}
	for range appendCount {
		f.append(healthy, string(make([]byte, 1<<10)))
	}
	require.Zero(t, f.getStatus(stalled).NextOffset)
	release()
	_, err = first()
	require.NoError(t, err)
	require.NoError(t, appends.Wait())
	require.EqualValues(t, 1+appendCount, f.getStatus(stalled).NextOffset)
}

func testAppendRecreatedGroup(t *testing.T, f *fixture) {
	deleted := f.createGroup()
	stale := f.reopen(deleted, client.Config{})
	f.append(stale, "old")
	require.NoError(t, deleted.Delete(f.ctx, false))
	recreated := f.createGroup()
	require.NotEqual(t, deleted.ID(), recreated.ID())

	_, err := stale.Append(f.ctx, []byte("stale"))
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err), "error: %v", err)
	_, err = stale.Read(f.ctx, 0, client.ReadOptions{})
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err), "error: %v", err)
	_, err = stale.SetReplicaCount(f.ctx, 3)
	requireRefused(t, err, api.Code_CODE_GROUP_NOT_FOUND)
	requireRefused(t, stale.Delete(f.ctx, true), api.Code_CODE_GROUP_NOT_FOUND)
	require.Empty(t, f.readAll(recreated))
}
