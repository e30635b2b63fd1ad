package costs

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const lineBytes = 100

// generateLines returns printable records of lineBytes each.
func generateLines(count int) [][]byte {
	return slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, generateData(count*lineBytes/4*3)), lineBytes))
}

// BenchmarkLog times bulk operations on one group, by its count of 100-byte records.
func BenchmarkLog(b *testing.B) {
	runScales(b, 1_000_000, func(f fixture, count int) {
		group, lines := f.createGroup("log"), generateLines(count)
		f.prepare("append/grpc", count, func(f fixture) {
			f.appendAll(count, func(index int, done client.AppendCallback) { group.AppendAsync(f.Context(), lines[index], done) })
		})
		measureLogReads(f, group, count)
		f.measure("read-all/cli", 1, count, func(f fixture) { require.Equal(f, count*(lineBytes+1), f.runCommand(nil, "read", "log")) })
		f.measure("read-all-json/cli", 1, count, func(f fixture) { f.runCommand(nil, "read", "log", "--json") })
		f.measure("follow/cli", 1, count, func(f fixture) { f.runCommand(nil, "read", "log", "--follow", "--count", fmt.Sprint(count)) })
		f.measureBackup("log", count)
		f.measureChecks(count)
		f.measure("truncate/grpc", 1, 1, func(f fixture) { f.truncateAll(group) })
		input := bytes.Join(lines, []byte("\n"))
		f.measure("append-lines/cli", 1, count, func(f fixture) { f.runCommand(bytes.NewReader(input), "append", "log", "--lines") })
		f.measure("delete/grpc", 1, 1, func(f fixture) { require.NoError(f, group.Delete(f.Context(), true)) })
	})
}

// BenchmarkBatches times the reads of records that were appended in batches of 4 MB.
func BenchmarkBatches(b *testing.B) {
	runScales(b, 1_000_000, func(f fixture, count int) {
		group := f.createGroup("log")
		var records []*api.NewRecord
		for _, line := range generateLines(count) {
			records = append(records, &api.NewRecord{Data: line})
		}
		batches := slices.Collect(slices.Chunk(records, 4_000_000/lineBytes))
		f.prepare("append/grpc", count, func(f fixture) {
			f.appendAll(len(batches), func(index int, done client.AppendCallback) { group.AppendBatchAsync(f.Context(), batches[index], done) })
		})
		measureLogReads(f, group, count)
	})
}

func measureLogReads(f fixture, group *client.Group, count int) {
	random := rand.New(rand.NewPCG(1, 1))
	f.measure("read-one/grpc", 201, 1, func(f fixture) {
		_, err := group.ReadRecord(f.Context(), random.Uint64N(uint64(count)), io.Discard, client.ReadOptions{})
		require.NoError(f, err)
	})
	f.measure("read-one/http", 201, 1, func(f fixture) {
		f.sendRequest(http.MethodGet, group.GetRoute().Leader, fmt.Sprint("/v1/groups/log/records/", random.IntN(count)), nil, io.Discard)
	})
	f.measure("read-all/grpc", 3, count, func(f fixture) { f.readAll(group, count, client.ReadOptions{}) })
	f.measure("read-all-follower/grpc", 3, count, func(f fixture) {
		f.readAll(group, count, client.ReadOptions{Follower: true, MinOffset: uint64(count), Address: findFollower(group)})
	})
	f.measure("subscribe/grpc", 3, count, func(f fixture) {
		subscription := f.client.Subscribe()
		defer subscription.Close()
		subscription.Add(group, 0)
		f.receiveRecords(subscription, count)
	})
}

// readAll reads and checks the first count records, side files included.
func (f fixture) readAll(group *client.Group, count int, options client.ReadOptions) {
	for offset := 0; offset < count; {
		page, err := group.Read(f.Context(), uint64(offset), options)
		require.NoError(f, err)
		require.NotEmpty(f, page.Records)
		for _, record := range page.Records {
			if err := group.WriteData(f.Context(), record, io.Discard); err != nil {
				f.Fatal(err)
			}
		}
		offset += len(page.Records)
	}
}

// BenchmarkKeys times one group whose records each have an idempotency key, by record count.
func BenchmarkKeys(b *testing.B) {
	runScales(b, 200_000, func(f fixture, count int) {
		group, lines := f.createGroup("log"), generateLines(count)
		appendKeyed := func(f fixture) {
			f.appendAll(count, func(index int, done client.AppendCallback) {
				group.AppendAsync(f.Context(), lines[index], done, client.WithKey(fmt.Sprint(index)))
			})
		}
		f.prepare("append/grpc", count, appendKeyed)
		f.measure("append-rerun/grpc", 1, count, appendKeyed)
		random := rand.New(rand.NewPCG(1, 1))
		f.measure("lookup/grpc", 201, 1, func(f fixture) {
			response, err := group.LookupKey(f.Context(), fmt.Sprint(random.IntN(count)))
			require.NoError(f, err)
			require.NotNil(f, response.Result)
		})
		measureLogReads(f, group, count)
		f.measureBackup("log", count)
		f.measureChecks(count)
		f.measure("truncate/grpc", 1, 1, func(f fixture) { f.truncateAll(group) })
	})
}
