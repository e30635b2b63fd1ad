package sidestore

import (
	"context"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// Priority says who waits for an operation.
type Priority uint8

const (
	// PriorityImport is for client imports and client reads.
	PriorityImport Priority = iota
	// PriorityUrgent is for a fetch that blocks a quorum. It may use the catch-up space reserve.
	PriorityUrgent
	// PriorityBackground is for catch-up and repair. It may use the catch-up space reserve.
	PriorityBackground
)

// getClass returns clientClass for PriorityImport.
func (p Priority) getClass(clientClass scheduler.Class) scheduler.Class {
	return [...]scheduler.Class{clientClass, scheduler.ClassQuorum, scheduler.ClassCatchUp}[p]
}

// ScheduleRead runs read, which reads about sizeBytes of the main store, under the
// disk scheduler. read must not wait for the network or for other scheduled I/O.
func (s *Store) ScheduleRead(ctx context.Context, priority Priority, sizeBytes int64, read func() error) error {
	return s.GetQueue().Run(ctx, scheduler.Request{Class: priority.getClass(scheduler.ClassRead), CostBytes: disk.RoundUpToBlock(sizeBytes)}, read)
}
