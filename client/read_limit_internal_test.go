package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
)

// newOfflineClient returns a client whose pings reach no socket.
func newOfflineClient(t *testing.T) *Client {
	c, err := New(Config{Addresses: []string{"first:1", "second:1"}, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errors.New("offline") }),
	}})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, c.Close())
		time.Sleep(time.Second) // The watchdogs end.
	})
	return c
}

// fifoServer serves one attempt per serviceTime, whether or not its caller still waits.
type fifoServer struct {
	serviceTime time.Duration
	mutex       sync.Mutex
	idleTime    time.Time
}

func (s *fifoServer) serve(ctx context.Context, _ *node) error {
	s.mutex.Lock()
	delay := max(time.Until(s.idleTime), 0) + s.serviceTime
	s.idleTime = time.Now().Add(delay)
	s.mutex.Unlock()
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return api.Unknownf(api.Code_CODE_TIMEOUT, "%v", ctx.Err())
	}
}

func TestReadsAtThreeTimesTheCapacityKeepTheGoodput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, duration = time.Second, 4 * time.Second
		c, server := newOfflineClient(t), &fifoServer{serviceTime: 200 * time.Microsecond}
		var reads sync.WaitGroup
		var successCount, shedCount atomic.Int64
		for start := time.Now(); time.Since(start) < duration; time.Sleep(server.serviceTime / 3) {
			isMeasured := time.Since(start) >= duration/2
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				switch err := c.retry(ctx, readRouter{fixedRouter{c.seeds[0]}}, server.serve); {
				case err == nil && isMeasured:
					successCount.Add(1)
				case api.GetCode(err) == api.Code_CODE_OVERLOADED && !hasUnknownOutcome(err):
					shedCount.Add(1)
				}
			})
		}
		reads.Wait()
		require.Greater(t, successCount.Load(), int64(duration/2/server.serviceTime)*9/10)
		require.Greater(t, shedCount.Load(), successCount.Load())
	})
}

func TestBurstOfReadsWithinItsDeadlineIsNotShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 5 * readSlotCount
		c, server := newOfflineClient(t), &fifoServer{serviceTime: 200 * time.Microsecond}
		ctx, cancel := context.WithTimeout(t.Context(), (readCount+1)*server.serviceTime)
		defer cancel()
		results := make(chan error)
		for range readCount {
			go func() { results <- c.retry(ctx, readRouter{fixedRouter{c.seeds[0]}}, server.serve) }()
		}
		for range readCount {
			require.NoError(t, <-results)
		}
	})
}

// movingRouter chooses the node in current.
type movingRouter struct {
	fixedRouter
	current *atomic.Pointer[node]
}

func (r movingRouter) chooseNode() *node { return r.current.Load() }

func TestReadBehindStalledAttemptsGetsASlotAndTheCurrentRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newOfflineClient(t), time.Now()
		router := movingRouter{current: new(atomic.Pointer[node])}
		router.current.Store(c.seeds[0])
		stalled := &fifoServer{serviceTime: time.Hour}
		for range readSlotCount {
			go func() { _ = c.retry(t.Context(), readRouter{router}, stalled.serve) }()
		}
		synctest.Wait()

		ctx, cancel := context.WithTimeout(t.Context(), readSlotTimeout/2)
		defer cancel()
		err := c.retry(ctx, readRouter{router}, stalled.serve)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "1024 reads are in flight")

		time.AfterFunc(time.Millisecond, func() { router.current.Store(c.seeds[1]) })
		require.NoError(t, c.retry(t.Context(), readRouter{router}, func(_ context.Context, target *node) error {
			require.Same(t, c.seeds[1], target)
			return nil
		}))
		require.Equal(t, readSlotTimeout, time.Since(start))
	})
}

func TestTimeoutsOfOtherReadsShedNoLongDeadline(t *testing.T) {
	for name, interval := range map[string]time.Duration{"Idle": 200 * time.Millisecond, "SilentNode": 200 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			c, silent, server := newOfflineClient(t), &fifoServer{serviceTime: time.Hour}, &fifoServer{serviceTime: 10 * time.Microsecond}
			read := func(server *fifoServer, timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				return c.retry(ctx, readRouter{fixedRouter{c.seeds[0]}}, server.serve)
			}
			for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(interval) {
				go func() { _ = read(silent, time.Second) }()
			}
			const readCount = 2 * readSlotCount
			results := make(chan error, readCount)
			for range readCount {
				go func() { results <- read(server, 10*time.Second) }()
			}
			for range readCount {
				require.NoError(t, <-results, name)
			}
		})
	}
}
