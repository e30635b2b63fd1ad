package faultfs

import (
	"errors"
	"fmt"
)

// Operation is a kind of file system call.
type Operation string

// The operations. All except OperationOpen and OperationRead are mutations: they
// are counted, traced and observed.
const (
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationCreate        Operation = "create"
	OperationMkdir         Operation = "mkdir"
	OperationLink          Operation = "link"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationWrite         Operation = "write"
	OperationPreallocate   Operation = "preallocate"
	OperationTruncate      Operation = "truncate"
	OperationSyncTo        Operation = "sync-to"
	OperationSync          Operation = "sync" // Sync or SyncData of a file
	OperationSyncDirectory Operation = "sync-directory"
)

var allOperations = []Operation{
	OperationOpen, OperationRead, OperationCreate, OperationMkdir, OperationLink, OperationRename, OperationRemove,
	OperationWrite, OperationPreallocate, OperationTruncate, OperationSyncTo, OperationSync, OperationSyncDirectory,
}

func (o Operation) isMutation() bool { return o != OperationOpen && o != OperationRead }

// Event is one attempted operation.
type Event struct {
	Operation Operation
	Path      string
	// NewPath is the target of a link or rename.
	NewPath string
	// Offset and SizeBytes give the range of an operation on a file's bytes.
	Offset, SizeBytes int64
}

// String omits the range, so that a golden trace does not depend on record sizes.
func (e Event) String() string {
	if e.NewPath != "" {
		return fmt.Sprintf("%s %s -> %s", e.Operation, e.Path, e.NewPath)
	}
	return fmt.Sprintf("%s %s", e.Operation, e.Path)
}

// StartTrace records every later mutation. The caller bounds the trace by calling TakeTrace.
func (fs *FS) StartTrace() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.tracing = true
}

// TakeTrace returns the mutations recorded since the previous call, in the order they began.
func (fs *FS) TakeTrace() []Event {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	trace := fs.trace
	fs.trace = nil
	return trace
}

// SetObserver installs a function, or nil, that runs before each mutation on the
// caller's goroutine. It may block or call CrashImage, so one run of a workload
// can visit every crash point.
func (fs *FS) SetObserver(observer func(Event)) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.observer = observer
}

// GetOperationCount returns the number of mutations attempted since New.
func (fs *FS) GetOperationCount() int64 {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.operationCount
}

// CutPowerAfter lets operationCount more mutations begin, and calls PowerLoss in place of the next.
func (fs *FS) CutPowerAfter(operationCount int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.cutAtOperation = fs.operationCount + operationCount + 1
}

// recordEvent counts, traces and reports a mutation, and cuts the power if that is due.
func (fs *FS) recordEvent(event Event) error {
	fs.mu.Lock()
	fs.operationCount++
	isCutDue := fs.cutAtOperation > 0 && fs.operationCount >= fs.cutAtOperation
	if fs.tracing && !isCutDue {
		fs.trace = append(fs.trace, event)
	}
	observer := fs.observer
	fs.mu.Unlock()
	if isCutDue {
		return errors.Join(ErrPowerLoss, fs.PowerLoss())
	}
	if observer != nil {
		observer(event)
	}
	return nil
}
