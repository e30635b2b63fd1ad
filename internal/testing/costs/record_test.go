package costs

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// BenchmarkRecord times one request at a time, by record size in bytes.
func BenchmarkRecord(b *testing.B) {
	for _, sizeBytes := range []int{1, 1 << 10, 32 << 10, api.SideloadThresholdBytes - 1, api.SideloadThresholdBytes, 1 << 20, 10 << 20, 100 << 20, 1 << 30} {
		b.Run(fmt.Sprint(sizeBytes), func(b *testing.B) {
			f, data := startFixture(b), generateData(sizeBytes)
			group, repeatCount := f.createGroup("record"), min(max(300<<20/sizeBytes, 1), 101)
			measureRecordAppends(f, group, data, repeatCount)
			measureRecordReads(f, group, data, repeatCount)
		})
	}
}

func (f fixture) truncateAll(group *client.Group) {
	status, err := group.GetStatus(f.Context(), client.ReadOptions{})
	require.NoError(f, err)
	_, err = group.Truncate(f.Context(), status.NextOffset, true)
	require.NoError(f, err)
}

func measureRecordAppends(f fixture, group *client.Group, data []byte, repeatCount int) {
	measureAppend := func(name string, repeatCount int, operation func(f fixture)) {
		f.measure(name, repeatCount, 1, operation)
		f.truncateAll(group)
	}
	measureAppend("append/grpc", repeatCount, func(f fixture) {
		_, err := group.Append(f.Context(), data)
		require.NoError(f, err)
	})
	measureAppend("append-keyed/grpc", repeatCount, func(f fixture) {
		_, err := group.Append(f.Context(), data, client.WithKey(time.Now().String()))
		require.NoError(f, err)
	})
	measureAppend("append/http", repeatCount, func(f fixture) {
		f.sendRequest(http.MethodPost, group.GetRoute().Leader, "/v1/groups/record/records", data, io.Discard)
	})
	path := filepath.Join(f.TempDir(), "record")
	require.NoError(f, os.WriteFile(path, data, 0o600))
	measureAppend("append/cli", min(repeatCount, 5), func(f fixture) { f.runCommand(nil, "append", "record", path) })
	require.NoError(f, os.Remove(path))
}

func measureRecordReads(f fixture, group *client.Group, data []byte, repeatCount int) {
	result, err := group.Append(f.Context(), data)
	require.NoError(f, err)
	offset, follower := result.Offset, findFollower(group)
	readGRPC := func(options client.ReadOptions) func(fixture) {
		return func(f fixture) {
			_, err := group.ReadRecord(f.Context(), offset, io.Discard, options)
			require.NoError(f, err)
		}
	}
	readHTTP := func(address, query string) func(fixture) {
		return func(f fixture) {
			var body byteCounter
			f.sendRequest(http.MethodGet, address, fmt.Sprint("/v1/groups/record/records/", offset, query), nil, &body)
			require.EqualValues(f, len(data), body)
		}
	}
	f.measure("read/grpc", repeatCount, 1, readGRPC(client.ReadOptions{}))
	f.measure("read-follower/grpc", repeatCount, 1, readGRPC(client.ReadOptions{Follower: true, MinOffset: offset + 1, Address: follower}))
	f.measure("read/http", repeatCount, 1, readHTTP(group.GetRoute().Leader, ""))
	f.measure("read-follower/http", repeatCount, 1, readHTTP(follower, fmt.Sprint("?consistency=follower&min_offset=", offset+1)))
	f.measure("read/cli", min(repeatCount, 5), 1, func(f fixture) {
		require.Equal(f, len(data), f.runCommand(nil, "read", "record", "--raw"))
	})
	f.truncateAll(group)

	// The lag runs from the append's result to the record's arrival.
	measureLag := func(name string, waitForRecord func(f fixture, offset uint64)) {
		f.Run(name, func(b *testing.B) {
			f := fixture{b, f.cluster, f.client}
			lags := make([]time.Duration, repeatCount)
			for i := range lags {
				result, err := group.Append(f.Context(), data)
				require.NoError(f, err)
				startTime := time.Now()
				waitForRecord(f, result.Offset)
				lags[i], offset = time.Since(startTime), result.Offset
			}
			reportMedian(b, lags, 1)
		})
		f.truncateAll(group)
	}
	measureLag("follower-lag/grpc", func(f fixture, offset uint64) {
		_, err := group.Read(f.Context(), offset, client.ReadOptions{Follower: true, MinOffset: offset + 1, Address: follower})
		require.NoError(f, err)
	})
	subscription := f.client.Subscribe()
	defer subscription.Close()
	subscription.Add(group, offset+1)
	measureLag("tail-lag/grpc", func(f fixture, _ uint64) { f.receiveRecords(subscription, 1) })
}
