package client

import (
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
type importQueue struct {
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
	isFinished bool
}

// turnState describes the files before one file.
type turnState struct {
	areAdmitted bool
	areFinished bool
	failure     error
	changed     <-chan struct{}
}

func newImportQueue() *importQueue { return &importQueue{changed: make(chan struct{})} }

func (q *importQueue) addTurn() *importTurn {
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
	state := turnState{areAdmitted: true, areFinished: q.finishedCount >= t.index, changed: q.changed}
	if q.failure != nil && q.failedIndex < t.index {
		state.failure = q.failure
	}
	for i := t.index - 1; i >= q.finishedCount && state.areAdmitted && state.failure == nil; i-- {
		state.areAdmitted = q.turns[i].isAdmitted || q.turns[i].isFinished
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
	for t != nil {
		state := t.getState()
		if state.failure != nil || state.areAdmitted {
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
			q.failure = api.Refusedf(api.Code_CODE_CONFLICT, "skipped because the earlier file %q failed: %v", name, err)
			q.failedIndex = t.index
		}
		for q.finishedCount < len(q.turns) && q.turns[q.finishedCount].isFinished {
			q.finishedCount++
		}
	})
}
