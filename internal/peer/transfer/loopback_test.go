package transfer

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

func TestNodesForwardToEachOtherOverLoopback(t *testing.T) {
	c := startOnLoopback(t)
	payloads, results := make([][]byte, 18), make([]*Staged, 18)
	var uploads errgroup.Group
	for index := range payloads {
		payloads[index] = generateData(byte(index), 300<<10+index*450<<10)
		uploads.Go(func() (err error) {
			leader := uint64(1 + index%3)
			results[index], err = c.nodes[leader].Stage(t.Context(), c.buildRequest(leader, uint64(index), payloads[index]))
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	for index, staged := range results {
		for _, n := range c.nodes[1:] {
			require.NoError(t, n.Fetch(t.Context(), testGroupID, staged.PayloadInfo(), []uint64{1, 2, 3}, true))
			n.requirePayload(t, staged.PayloadInfo(), payloads[index])
		}
		staged.Abort()
	}
}

// BenchmarkStage stages 64 MiB payloads on three stores that share the disk of the temporary directory.
// "local" writes the same three copies without a transfer, which is the roofline.
func BenchmarkStage(b *testing.B) {
	data := generateData(1, maxRecordBytes)
	for _, uploadCount := range []int{1, 200} {
		for _, mode := range []string{"local", "forwarded"} {
			b.Run(fmt.Sprintf("uploads=%d/%s", uploadCount, mode), func(b *testing.B) {
				c := startOnLoopback(b)
				b.SetBytes(int64(len(data)))
				var uploads errgroup.Group
				uploads.SetLimit(uploadCount)
				if mode == "local" {
					uploads.SetLimit(min(uploadCount, 3*uploadWindowCount))
				}
				b.ResetTimer()
				for index := range uint64(b.N) {
					request := c.buildRequest(1+index%3, index, data)
					uploads.Go(func() error {
						if mode == "local" {
							return writeThreeCopies(b.Context(), c, request, data)
						}
						staged, err := c.nodes[1+index%3].Stage(b.Context(), request)
						if err == nil {
							staged.Abort()
						}
						return err
					})
				}
				require.NoError(b, uploads.Wait())
				b.StopTimer()
			})
		}
	}
}

func writeThreeCopies(ctx context.Context, c *testCluster, request StageRequest, data []byte) error {
	var copies errgroup.Group
	for _, n := range c.nodes[1:] {
		copies.Go(func() error {
			owner := n.claims.tryClaim(ctx, payloadKey{groupID: request.GroupID, uploadID: string(request.UploadID)})
			defer owner.release()
			err := n.createFile(owner, request.SizeBytes, scheduler.ClassImport)
			if err != nil {
				return err
			}
			for offset := 0; offset < len(data) && err == nil; offset += mib {
				var chunk *sidestore.Chunk
				if chunk, err = n.ingestPool.Get(ctx, mib); err == nil {
					chunk.Seal(copy(chunk.Bytes(), data[offset:]))
					err = n.writeChunk(ctx, owner, chunk, nil)
					chunk.Release()
				}
			}
			payload, err := owner.finishFile(ctx, sidestore.ComputePayloadInfo(request.UploadID, data))
			if err == nil {
				payload.Discard()
			}
			return err
		})
	}
	return copies.Wait()
}
