package client_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// buildLostCommitHooks give the first commit of an upload an unknown outcome, although the node does not apply it.
// Later headers name another upload ID, as if the staged bytes had expired.
func buildLostCommitHooks() streamHooks {
	var wasLost, isPending atomic.Bool
	return streamHooks{
		method: api.Log_Upload_FullMethodName,
		beforeSend: func(message any) error {
			if request, _ := message.(*api.UploadRequest); request.GetCommit() != nil && !wasLost.Swap(true) {
				isPending.Store(true)
				request.Step = nil
			} else if request.GetHeader() != nil && wasLost.Load() {
				request.GetHeader().UploadId[0]++
			}
			return nil
		},
		replaceError: func(err error) error {
			if isPending.Swap(false) {
				return errInjected
			}
			return err
		},
	}
}

type copiedStream struct {
	io.Reader
	data []byte
}

func (s copiedStream) ReplayUpload() (io.Reader, error) { return bytes.NewReader(s.data), nil }

func TestCopiedStreamIsSentAgainAfterAnUnknownCommit(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	group, data := f.createGroup(), generateData(1, 1<<20)
	_, err := f.reopen(group, buildLostCommitHooks().buildConfig()).UploadStream(f.ctx, bytes.NewBuffer(data))
	requireError(t, err, api.Code_CODE_UNAVAILABLE, api.Outcome_OUTCOME_UNKNOWN)
	_, err = f.reopen(group, buildLostCommitHooks().buildConfig()).UploadStream(f.ctx, copiedStream{bytes.NewBuffer(data), data})
	require.NoError(t, err)
	require.EqualValues(t, 1, f.getStatus(group).NextOffset)
	f.requireRecord(group, 0, data)
}
