package backup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// createAgedGroup returns a group whose records have the given ages.
func (f fixture) createAgedGroup(name string, ages ...time.Duration) *client.Group {
	group, id := f.createGroup(name), make([]byte, api.DigestBytes)
	_, err := group.Restore(f.Context(), &api.Restore{Id: id})
	require.NoError(f, err)
	for _, age := range ages {
		_, err = group.Append(f.Context(), []byte("aged"), client.WithRestoredTime(time.Now().Add(-age).UnixMilli()))
		require.NoError(f, err)
	}
	_, err = group.Restore(f.Context(), &api.Restore{Id: id, Finish: true})
	require.NoError(f, err)
	return group
}

func (f fixture) waitForFirstOffset(name string, expected uint64) {
	group := f.openGroup(name)
	for deadline := time.Now().Add(testTimeout); f.getStatus(group).FirstOffset < expected && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	require.Equal(f, expected, f.getStatus(group).FirstOffset)
}

// listKeys returns the key records without the fields that a restore renews.
func (f fixture) listKeys(group *client.Group) (keys []string) {
	for afterSequence := uint64(0); ; {
		page, err := group.ListKeys(f.Context(), afterSequence)
		require.NoError(f, err)
		for _, key := range page.Keys {
			record := &pb.KeyRecord{}
			require.NoError(f, record.UnmarshalVT(key.Record))
			record.Result = &pb.AppendResult{Offset: record.Result.Offset}
			keys, afterSequence = append(keys, record.String()), key.Sequence
		}
		if page.Status != nil {
			return keys
		}
	}
}

func TestRestore(t *testing.T) {
	runCases(t, map[string]func(fixture){
		"keys of several pages keep their offsets and times": func(f fixture) {
			const keyCount = 20_000
			group := f.createGroup("keys")
			var pending sync.WaitGroup
			for index := range keyCount {
				pending.Add(1)
				group.AppendAsync(f.Context(), []byte("data"), func(_ client.AppendResult, err error) {
					assert.NoError(f, err)
					pending.Done()
				}, client.WithKey(fmt.Sprint(index)), client.WithJobID(fmt.Sprint("job-", index%3)))
			}
			pending.Wait()
			f.truncateGroup(group, keyCount-500)
			f.saveGroups("keys")
			f.restoreGroups(RestoreOptions{NewName: "keys-copy"})
			restored := f.openGroup("keys-copy")
			f.requireSameRecords(f.readRecords(group), restored)
			expected := f.listKeys(group)
			require.Len(f, expected, keyCount)
			require.True(f, assert.ObjectsAreEqual(expected, f.listKeys(restored)), "the keys differ")
			result, err := restored.Append(f.Context(), []byte("data"), client.WithKey("7"), client.WithJobID("job-1"))
			require.NoError(f, err)
			require.Equal(f, []any{true, uint64(7)}, []any{result.Duplicate, result.Offset})
		},
		"superseded snapshots and all cursors": func(f fixture) {
			group := f.createGroup("state")
			f.appendRecords(group, 3, 1)
			for _, coversBefore := range []uint64{1, 3} {
				_, err := group.Append(f.Context(), []byte("state"), client.AsSnapshot(coversBefore))
				require.NoError(f, err)
			}
			for index := range uint64(api.MaxCursors) {
				_, err := group.SetCursor(f.Context(), fmt.Sprint("cursor-", index), index%5)
				require.NoError(f, err)
			}
			f.truncateGroup(group, 2)
			f.saveGroups("state")
			f.restoreGroups(RestoreOptions{NewName: "state-copy"})
			f.requireSameRecords(f.readRecords(group), f.openGroup("state-copy"))
			status := f.getStatus(f.openGroup("state-copy"))
			require.Len(f, status.Cursors, api.MaxCursors)
			require.EqualValues(f, 4, status.Snapshot.Offset)
		},
		"a retention that would drop records needs confirmation": func(f fixture) {
			group := f.createAgedGroup("aged", 3*time.Hour, 2*time.Hour, time.Minute, 0)
			_, err := group.SetCursor(f.Context(), "reader", 1)
			require.NoError(f, err)
			f.saveGroups("aged")
			for dropCount, retention := range map[uint64]*api.Retention{
				1: {TruncateConsumed: true}, 2: {MaxAgeMs: uint64(time.Hour.Milliseconds())}, 3: {MaxBytes: 7, DropOldest: true},
			} {
				options := RestoreOptions{NewName: fmt.Sprint("aged-", dropCount), Retention: retention}
				_, err := f.tryRestore(options)
				require.ErrorContains(f, err, fmt.Sprintf("its retention would drop %d of its 4 records at once", dropCount))
				_, err = f.client.OpenGroup(f.Context(), options.NewName)
				require.Equal(f, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
				options.AllowDrop = true
				f.restoreGroups(options)
			}
			for dropCount := uint64(1); dropCount <= 3; dropCount++ {
				name := fmt.Sprint("aged-", dropCount)
				f.waitForFirstOffset(name, dropCount)
				require.Contains(f, f.restoreGroups(RestoreOptions{NewName: name}).Warnings[0], "was restored earlier")
			}
		},
		"a rerun does not hide a truncation": func(f fixture) {
			f.appendRecords(f.createGroup("rerun"), 2, 1)
			f.saveGroups("rerun")
			options := RestoreOptions{NewName: "rerun-copy"}
			f.restoreGroups(options)
			f.appendRecords(f.openGroup("rerun-copy"), 1, 1)
			f.restoreGroups(options)
			f.truncateGroup(f.openGroup("rerun-copy"), 1)
			_, err := f.tryRestore(options)
			require.ErrorContains(f, err, "now holds only offsets [1, 3)")
		},
		"the server refuses bad steps": func(f fixture) {
			used, group, id := f.createGroup("steps-used"), f.createGroup("steps"), make([]byte, api.DigestBytes)
			f.appendRecords(used, 1, 1)
			page, err := used.ListKeys(f.Context(), 0)
			require.NoError(f, err)
			key := page.Keys[0].Record
			_, err = used.Restore(f.Context(), &api.Restore{Id: id})
			require.ErrorContains(f, err, "only an unused group")
			_, err = used.Append(f.Context(), nil, client.WithRestoredTime(1))
			require.ErrorContains(f, err, "is not being restored")

			_, err = group.Restore(f.Context(), &api.Restore{Id: id})
			require.NoError(f, err)
			for message, step := range map[string]*api.Restore{
				"id has 0 bytes":             {},
				"in the middle of restore":   {Id: api.ComputeDigest(nil)},
				"is not a record":            {Id: id, Keys: [][]byte{{}}},
				"has a field that":           {Id: id, Keys: [][]byte{append([]byte{0xf8, 0x7f, 1}, key...)}},
				"over the limit":             {Id: id, Keys: [][]byte{make([]byte, 1<<20)}},
				"not first_key_index 5":      {Id: id, Keys: [][]byte{key}, FirstKeyIndex: 5},
				"offset 0 of a restored key": {Id: id, Keys: [][]byte{key}},
			} {
				_, err := group.Restore(f.Context(), step)
				require.ErrorContains(f, err, message)
			}
			_, err = group.Append(f.Context(), nil, client.WithRestoredTime(1), client.WithKey("key"))
			require.ErrorContains(f, err, "takes its keys from the steps")
		},
	})
}

// TestRestoreResumesAfterEveryCommand also checks that an unfinished group is safe from writers, backups and retention.
func TestRestoreResumesAfterEveryCommand(t *testing.T) {
	t.Parallel()
	addresses := devtest.StartCluster(t, devcluster.Config{}).Addresses()
	f := newFixture(t, startClient(t, client.Config{Addresses: addresses}))
	source := f.createGroup("source")
	f.appendRecords(source, 3, 10)
	f.appendRecords(source, 2, payloadBytes)
	_, err := source.SetCursor(t.Context(), "reader", 1)
	require.NoError(t, err)
	f.truncateGroup(source, 2)
	f.saveGroups("source")
	records, keys := f.readRecords(source), f.listKeys(source)

	_, err = f.client.SetDefaultRetention(t.Context(), &api.Retention{MaxAgeMs: 1})
	require.NoError(t, err)
	_, err = f.tryRestore(RestoreOptions{NewName: "refused"})
	require.ErrorContains(t, err, "the cluster's default retention would drop 3 of its 3 records at once")

	var remainingCommands atomic.Int64
	interrupted := f
	interrupted.client = startClient(t, client.Config{Addresses: addresses, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if method == api.Log_Execute_FullMethodName && remainingCommands.Load() == 0 {
				return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "injected interruption")
			}
			err := invoke(ctx, method, request, response, connection, options...)
			if method == api.Log_Execute_FullMethodName && err == nil {
				remainingCommands.Add(-1)
			}
			return err
		})}})
	var unfinishedNames []string
	for commandCount := int64(1); ; commandCount++ {
		name := fmt.Sprint("copy-", commandCount)
		remainingCommands.Store(commandCount)
		if _, err = interrupted.tryRestore(RestoreOptions{NewName: name, AllowDrop: true}); err == nil {
			f.waitForFirstOffset(name, 5)
			break
		}
		require.ErrorContains(t, err, "injected interruption")
		unfinishedNames = append(unfinishedNames, name)
	}
	require.Len(t, unfinishedNames, 6)

	// The retention has truncated the finished copy, which is younger than all of these.
	for _, name := range unfinishedNames {
		group := f.openGroup(name)
		require.LessOrEqual(t, f.getStatus(group).FirstOffset, uint64(2))
		_, err = group.Append(t.Context(), []byte("writer"))
		require.ErrorContains(t, err, "is being restored")
		_, err = f.trySave(name)
		require.ErrorContains(t, err, "its restore has not finished")

		f.restoreGroups(RestoreOptions{NewName: name, Retention: &api.Retention{}})
		f.requireSameRecords(records, group)
		require.Equal(t, keys, f.listKeys(group))
		require.Len(t, f.getStatus(group).Cursors, 1)
	}
}
