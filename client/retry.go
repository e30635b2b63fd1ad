package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/milvale/sidelog/api"
)

const (
	// pollInterval is how often an attempt without an answer is reconsidered.
	pollInterval = 50 * time.Millisecond
	// stallThreshold is how long an attempt waits before its node is checked.
	stallThreshold = 200 * time.Millisecond

	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = time.Second
	// maxInternalFailures ends a call whose attempts keep hitting an unclassified error.
	maxInternalFailures = 5
)

// router decides where the attempts of one call go.
type router interface {
	chooseNode() *node
	// pollStalledAttempt is called while an attempt on target has no answer. It may start pings and
	// probes, must not block, and reports whether to abandon the attempt.
	pollStalledAttempt(target *node, stall *stall) bool
	// recordFailure learns from a failed attempt. It returns the error that ends
	// the call, or nil if another attempt may succeed.
	recordFailure(target *node, failure *api.Error, failingFor time.Duration) *api.Error
}

// stall is the time that one attempt has spent without an answer.
type stall struct {
	startTime time.Time
	probeTime time.Time
}

// retrier spaces the attempts of one call.
type retrier struct {
	failureCount     int
	internalCount    int
	firstFailureTime time.Time
	lastFailure      *api.Error
	wasImmediate     bool
}

// recordFailure returns the delay before the next attempt, or the error that
// ends the call.
func (r *retrier) recordFailure(router router, target *node, failure *api.Error) (time.Duration, *api.Error) {
	if r.failureCount == 0 {
		r.firstFailureTime = time.Now()
	}
	r.failureCount++
	r.recordCause(failure)
	if failure.Code == api.Code_CODE_INTERNAL {
		if r.internalCount++; r.internalCount >= maxInternalFailures {
			return 0, failure
		}
	}
	if failure.Code == api.Code_CODE_UNAVAILABLE {
		target.checkLiveness()
	}
	if isRoutable(failure.Code) && failure.Code != api.Code_CODE_OVERLOADED {
		target.recheckConnections()
	}
	failingFor := time.Since(r.firstFailureTime)
	if rejection := target.findLastingRejection(failingFor); rejection != nil && failure.Code == api.Code_CODE_UNAVAILABLE {
		return 0, rejection
	}
	if final := router.recordFailure(target, failure, failingFor); final != nil {
		return 0, final
	}
	// A redirect is followed at once, unless redirects are going in a circle.
	isRedirect := failure.LeaderAddress != "" && !r.wasImmediate && target.client.getNode(failure.LeaderAddress).checkUsable()
	r.wasImmediate = isRedirect && r.failureCount > 1
	if isRedirect || r.failureCount == 1 && failure.Code != api.Code_CODE_OVERLOADED {
		return 0, nil
	}
	return computeRetryDelay(r.failureCount, failingFor), nil
}

// recordCause keeps the failure that a timeout will report. A redirect only
// leads back to the node whose failure caused the search for the leader.
func (r *retrier) recordCause(failure *api.Error) {
	if r.lastFailure == nil || failure.LeaderAddress == "" || r.lastFailure.Code == api.Code_CODE_NOT_LEADER {
		r.lastFailure = failure
	}
}

// computeRetryDelay doubles up to 100 ms, which suits an election, and then
// grows with the length of the outage.
func computeRetryDelay(failureCount int, failingFor time.Duration) time.Duration {
	limit := min(max(100*time.Millisecond, failingFor/10), maxRetryDelay)
	delay := min(minRetryDelay<<min(failureCount, 10), limit)
	return delay/2 + rand.N(delay/2)
}

// attemptFunc makes one attempt. Its error's outcome describes that attempt alone.
type attemptFunc func(ctx context.Context, target *node) error

// retry repeats attempt until it succeeds, fails for good, or ctx ends. The
// error's outcome is unknown if that of any attempt was.
func (c *Client) retry(ctx context.Context, router router, attempt attemptFunc) error {
	var state retrier
	isUnknown := false
	for {
		if err := c.checkContext(ctx, state.lastFailure); err != nil {
			return withOutcome(err, isUnknown)
		}
		target, finishAttempt, err := c.startAttempt(ctx, router)
		if err != nil {
			return withOutcome(err, isUnknown)
		}
		err = runAttempt(ctx, router, target, attempt)
		finishAttempt(err)
		if err == nil {
			target.recordAnswer()
			return nil
		}
		isUnknown = isUnknown || hasUnknownOutcome(err)
		if _, isLocal := errors.AsType[*localError](err); isLocal {
			return withOutcome(err, isUnknown)
		}
		failure := api.AsError(err)
		if ctx.Err() != nil && isTransient(failure.Code) {
			// Calls with short timeouts must also discover a silent node.
			target.checkLiveness()
			if failure.Code != api.Code_CODE_TIMEOUT {
				state.recordCause(failure)
			} else if state.lastFailure == nil {
				state.lastFailure = newNoAnswerError(target)
			}
			continue
		}
		delay, final := state.recordFailure(router, target, failure)
		if final != nil {
			return withOutcome(final, isUnknown)
		}
		c.sleep(ctx, delay)
	}
}

// runAttempt cancels the attempt if its router gives up on target.
func runAttempt(ctx context.Context, router router, target *node, attempt attemptFunc) error {
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting := stall{startTime: time.Now()}
	var isAbandoned atomic.Bool
	watchdog := time.AfterFunc(stallThreshold, func() {
		for attemptContext.Err() == nil {
			if router.pollStalledAttempt(target, &waiting) {
				isAbandoned.Store(true)
				cancel()
			}
			time.Sleep(pollInterval)
		}
	})
	defer watchdog.Stop()
	err := attempt(attemptContext, target)
	if isAbandoned.Load() && api.GetCode(err) == api.Code_CODE_TIMEOUT {
		return withOutcome(newNoAnswerError(target), hasUnknownOutcome(err))
	}
	return err
}

func newNoAnswerError(target *node) *api.Error {
	return api.Unknownf(api.Code_CODE_UNAVAILABLE, "no answer from node %s", target.address)
}

// sleep returns early if ctx ends or the client is closed.
func (c *Client) sleep(ctx context.Context, delay time.Duration) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
}

// unaryMethod is a method expression of a generated client, such as api.LogClient.Read.
type unaryMethod[Stub, Request, Response any] func(Stub, context.Context, Request, ...grpc.CallOption) (Response, error)

// invoke makes one unary attempt. A request that never reached a connection is refused.
func invoke[Stub, Request, Response any](ctx context.Context, target *node, connectionIndex int,
	newStub func(grpc.ClientConnInterface) Stub, method unaryMethod[Stub, Request, Response], request Request,
) (response Response, err error) {
	connection, err := target.getConnection(connectionIndex)
	if err != nil {
		return response, err
	}
	var reached peer.Peer
	response, err = method(newStub(connection), ctx, request, grpc.Peer(&reached))
	if err != nil && reached.Addr == nil {
		err = withOutcome(err, false)
	}
	return response, err
}

// callLog retries one method of the Log service.
func callLog[Request, Response any](ctx context.Context, c *Client, router router, connectionIndex int,
	method unaryMethod[api.LogClient, Request, Response], request Request,
) (response Response, err error) {
	err = c.retry(ctx, router, func(ctx context.Context, target *node) (err error) {
		response, err = invoke(ctx, target, connectionIndex, api.NewLogClient, method, request)
		return err
	})
	return response, err
}

// callCluster retries one method of the Cluster service.
func callCluster[Request, Response any](ctx context.Context, c *Client, router router,
	method unaryMethod[api.ClusterClient, Request, Response], request Request,
) (response Response, err error) {
	err = c.retry(ctx, router, func(ctx context.Context, target *node) (err error) {
		response, err = invoke(ctx, target, controlConnection, api.NewClusterClient, method, request)
		return err
	})
	return response, err
}
