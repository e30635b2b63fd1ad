package client

import (
	"context"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

const maxChangesPerRequest = 4096

// subscribeStream is one Subscribe call of a Subscription. A silent stream may
// be idle or dead, so its node is pinged for as long as it is open.
type subscribeStream struct {
	fixedRouter
	subscription *Subscription
	wake         chan struct{}
	// moves is guarded by subscription.mutex.
	moves []watchMove

	mutex sync.Mutex
	// unsent holds requests that either only add or only remove, so their order is unambiguous.
	unsent []*api.SubscribeRequest
}

func startSubscribeStream(subscription *Subscription, target *node) *subscribeStream {
	s := &subscribeStream{fixedRouter: fixedRouter{target}, subscription: subscription, wake: make(chan struct{}, 1)}
	go func() {
		subscription.handleStreamEnd(s, api.AsError(runAttempt(subscription.lifetime, s, target, s.run)))
	}()
	return s
}

// pollStalledAttempt implements router.
func (s *subscribeStream) pollStalledAttempt(target *node, _ *stall) bool {
	return !target.checkLiveness()
}

func (s *subscribeStream) add(read *api.ReadRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := s.prepareRequest(true)
	request.Add = append(request.Add, read)
}

func (s *subscribeStream) remove(groupID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := s.prepareRequest(false)
	request.RemoveGroupIds = append(request.RemoveGroupIds, groupID)
}

// prepareRequest returns the request to which the next change is added, and wakes the sender.
func (s *subscribeStream) prepareRequest(isAdd bool) *api.SubscribeRequest {
	wakeup.Notify(s.wake)
	if len(s.unsent) > 0 {
		last := s.unsent[len(s.unsent)-1]
		if isAdd == (len(last.Add) > 0) && len(last.Add)+len(last.RemoveGroupIds) < maxChangesPerRequest {
			return last
		}
	}
	s.unsent = append(s.unsent, &api.SubscribeRequest{})
	return s.unsent[len(s.unsent)-1]
}

// run returns the error that ended the stream.
func (s *subscribeStream) run(ctx context.Context, target *node) error {
	connection, err := target.getConnection(readConnection)
	if err != nil {
		return err
	}
	stream, err := api.NewLogClient(connection).Subscribe(ctx)
	if err != nil {
		return err
	}
	go s.runSender(ctx, stream)
	for {
		response, err := stream.Recv()
		if err != nil {
			return convertStreamError(target, err)
		}
		target.recordAnswer()
		for _, event := range response.Events {
			s.subscription.handleEvent(s, event)
		}
		s.subscription.applyMoves(s)
	}
}

func (s *subscribeStream) runSender(ctx context.Context, stream api.Log_SubscribeClient) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		requests := s.unsent
		s.unsent = nil
		s.mutex.Unlock()
		for _, request := range requests {
			if stream.Send(request) != nil {
				return // The receiver reports the cause.
			}
		}
	}
}
