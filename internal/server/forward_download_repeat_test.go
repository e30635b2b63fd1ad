package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/internal/wakeup"
)

// delayedStream is a call whose header arrives at answerTime, unless ctx ends first.
type delayedStream struct {
	grpc.ClientStream
	ctx        context.Context
	answerTime time.Time
}

func (s delayedStream) Header() (metadata.MD, error) {
	wakeup.Sleep(s.ctx, time.Until(s.answerTime))
	return nil, s.ctx.Err()
}

func TestUnansweredDownloadIsRepeatedOnlyWhileItsLinkIsFull(t *testing.T) {
	for name, test := range map[string]struct {
		answerDelay, fullDuration time.Duration
		expectedStarts            []time.Duration
	}{
		"timely answer":          {stallTimeout / 4, time.Hour, []time.Duration{0}},
		"free slot":              {time.Minute, stallTimeout / 4, []time.Duration{0}},
		"answered repetition":    {stallTimeout, time.Hour, []time.Duration{0, stallTimeout / 2}},
		"slot after one timeout": {time.Minute, stallTimeout, []time.Duration{0, stallTimeout / 2}},
		"hung source":            {time.Minute, time.Hour, []time.Duration{0, stallTimeout / 2, 3 * stallTimeout / 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, pendingDownloads := time.Now(), make(chan struct{}, 1)
				pendingDownloads <- struct{}{}
				defer time.AfterFunc(test.fullDuration, func() { <-pendingDownloads }).Stop()
				var starts []time.Duration
				var previous context.Context
				u, err := startDownload(pendingDownloads, func() (*upstream, error) {
					require.True(t, previous == nil || previous.Err() != nil, "the previous call is still open")
					ctx, cancel := context.WithCancel(t.Context())
					starts, previous = append(starts, time.Since(startTime)), ctx
					return &upstream{ClientStream: delayedStream{ctx: ctx, answerTime: startTime.Add(test.answerDelay)}, close: cancel}, nil
				})
				require.NoError(t, err)
				defer u.close()
				require.Equal(t, test.expectedStarts, starts)
				_, err = u.Header()
				require.NoError(t, err, "the returned call was canceled")
			})
		})
	}
}
