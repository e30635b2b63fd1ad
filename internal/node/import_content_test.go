package node

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestImportMustHaveItsSizeAndSHA256(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		for index, test := range []struct {
			sizeBytes int
			isReused  bool
		}{{10, false}, {payloadBytes, false}, {payloadBytes, true}} {
			data := generateData(1, test.sizeBytes)
			upload := func(sha256 [sha256.Size]byte, sizeBytes int) error {
				header := &api.UploadHeader{GroupId: g.id, UploadId: api.ComputeDigest(fmt.Append(nil, index, sha256, sizeBytes))}
				if test.isReused {
					stageUpload(t, g.getLeader(), header, data).Close()
				}
				header.Options = makeImportOptions("job", fmt.Sprint(index))
				header.Options.ImportFile.Sha256, header.Options.ImportFile.SizeBytes = sha256[:], new(uint64(sizeBytes))
				_, err := g.getLeader().AppendFrom(t.Context(), header, bytes.NewReader(data))
				return err
			}
			requireCode(t, api.Code_CODE_DIGEST_MISMATCH, upload(sha256.Sum256(nil), len(data)))
			requireCode(t, api.Code_CODE_DIGEST_MISMATCH, upload(sha256.Sum256(data), len(data)+1))
			require.NoError(t, upload(sha256.Sum256(data), len(data)))
			g.requireRecordsOnAll(uint64(index), data)
		}

		options, responses := makeImportOptions("job", "appended"), make(chan *api.AppendResponse, 1)
		options.ImportFile.Sha256 = make([]byte, sha256.Size)
		g.getLeader().Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}, Options: options}, func(response *api.AppendResponse) { responses <- response })
		require.Equal(t, api.Code_CODE_DIGEST_MISMATCH, (<-responses).Error.GetCode())
	})
}

// The record of a stream has the key 0xfa, the length of the stream's key, and that key.
func TestKeyCannotNameADerivedRecord(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const key = "\xfa\x06stream"
		g := c.createGroup()
		g.appendWithOptions(nil, makeStreamOptions(0))
		_, err := g.getLeader().AppendFrom(t.Context(), &api.UploadHeader{GroupId: g.id, Options: &api.AppendOptions{IdempotencyKey: key}}, bytes.NewReader(nil))
		requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
		_, err = g.getLeader().LookupKey(t.Context(), &api.LookupKeyRequest{GroupId: g.id, IdempotencyKey: key})
		requireCode(t, api.Code_CODE_INVALID_ARGUMENT, err)
	})
}
