package client

import (
	"cmp"
	"context"
	"sync"

	"github.com/milvale/sidelog/api"
)

// importQueue orders the files that one import sends to one group.
//
// A staged file occupies one of the leader's upload slots until the files before
// it have committed. If later files took every slot, the first could never
// start. So a file asks for a slot only while all earlier unfinished files have
// one, and gives its slot up when one of them loses its own.
//
// Inline files need no slot. Consecutive ones are pipelined through appends.
type importQueue struct {
	appends pipeline

	mutex sync.Mutex
	turns []*importTurn
	// finishedCount is the index of the first unfinished file.
	finishedCount int
	// changed is closed and replaced whenever a file changes state.
	changed chan struct{}
	// failure is the error of every file after failedIndex, if it is not nil.
	failure     error
	failedIndex int
}

// importTurn is one file's position in an importQueue. The methods that an
// upload calls do nothing on a nil importTurn.
type importTurn struct {
	queue      *importQueue
	index      int
	isAdmitted bool
	// isQueued is set once an inline file is in the queue's pipeline.
	isQueued   bool
	isFinished bool
}

// turnState describes the files before one file.
type turnState struct {
	areAdmitted bool
	areQueued   bool
	areFinished bool
	failure     error
	changed     <-chan struct{}
}

func newImportQueue(group *Group) *importQueue {
	q := &importQueue{appends: pipeline{stopsAtFailure: true}, changed: make(chan struct{})}
	q.appends.initialize(group)
	return q
}

func (q *importQueue) addTurn() *importTurn {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	turn := &importTurn{queue: q, index: len(q.turns)}
	q.turns = append(q.turns, turn)
	return turn
}

func (q *importQueue) update(change func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change()
	close(q.changed)
	q.changed = make(chan struct{})
}

func (t *importTurn) getState() turnState {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state := turnState{areAdmitted: true, areQueued: true, areFinished: q.finishedCount >= t.index, changed: q.changed}
	if q.failure != nil && q.failedIndex < t.index {
		state.failure = q.failure
	}
	for i := t.index - 1; i >= q.finishedCount && state.areAdmitted && state.failure == nil; i-- {
		state.areAdmitted = q.turns[i].isAdmitted || q.turns[i].isFinished
		state.areQueued = state.areQueued && (q.turns[i].isQueued || q.turns[i].isFinished)
	}
	return state
}

// checkEarlierFiles returns an error if the file must not be committed.
func (t *importTurn) checkEarlierFiles() error { return t.getState().failure }

func (t *importTurn) setAdmitted(isAdmitted bool) {
	if t != nil {
		t.queue.update(func() { t.isAdmitted = isAdmitted })
	}
}

// waitToStage returns once every earlier file has a slot or has finished.
func (t *importTurn) waitToStage(ctx context.Context) error {
	return t.waitUntil(ctx, func(state turnState) bool { return state.areAdmitted })
}

// appendInline appends a file's data once every earlier file is in the pipeline or has finished.
func (t *importTurn) appendInline(ctx context.Context, data []byte, settings *appendSettings) (AppendResult, error) {
	group := t.queue.appends.group
	err := t.waitUntil(ctx, func(state turnState) bool { return state.areQueued })
	if err := cmp.Or(group.client.checkContext(ctx, nil), err); err != nil {
		return AppendResult{}, err
	}
	waiter := waiterPool.Get().(*waiter)
	if call, ok := group.admit(ctx, len(data)+len(settings.metadata), settings, waiter.done); ok {
		t.queue.appends.enqueueRecord(call, data, settings)
		t.queue.update(func() { t.isQueued = true })
	}
	return waiter.wait()
}

func (t *importTurn) waitUntil(ctx context.Context, isReady func(turnState) bool) error {
	for t != nil {
		state := t.getState()
		if state.failure != nil || isReady(state) {
			return state.failure
		}
		select {
		case <-state.changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// canCommit reports whether every earlier file has committed.
func (t *importTurn) canCommit() bool {
	if t == nil {
		return true
	}
	state := t.getState()
	return state.areFinished && state.failure == nil
}

// waitToCommit returns nil once every earlier file has committed, or once
// streamEnded is closed.
func (t *importTurn) waitToCommit(streamEnded <-chan struct{}) error {
	for t != nil {
		state := t.getState()
		if state.failure != nil || state.areFinished {
			return state.failure
		}
		if !state.areAdmitted {
			return api.Refusedf(api.Code_CODE_OVERLOADED, "upload released its slot for an earlier file of the import")
		}
		select {
		case <-state.changed:
		case <-streamEnded:
			return nil
		}
	}
	return nil
}

func (t *importTurn) finish(name string, err error) {
	q := t.queue
	q.update(func() {
		t.isFinished = true
		if err != nil && (q.failure == nil || t.index < q.failedIndex) {
			q.failure = newSkippedError(name, err)
			q.failedIndex = t.index
		}
		for q.finishedCount < len(q.turns) && q.turns[q.finishedCount].isFinished {
			q.finishedCount++
		}
	})
}

func newSkippedError(failedName string, cause error) error {
	return api.Refusedf(api.Code_CODE_CONFLICT, "skipped because the earlier file %q failed: %v", failedName, cause)
}
