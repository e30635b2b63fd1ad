// Package commit owns the order of the steps that make a batch of writes durable.
//
// Before a commit, each side file that the batch references is synced and has its durable name (I1).
// Committer.Commit has all further steps. A crash after a step leaves:
//
//	the transaction's sync    a transaction that the next start replays, or drops if it is damaged; nobody has seen it
//	the record's sync   a transaction that the next start must replay or restore, or the store is lost (I7)
//	the publication     the same, because Pebble gets the batch without a sync
//	the position        a marker that exposes any copy of the directory from before this commit (I7)
//	the acknowledgement dropped side files without a reference, which the next start removes (I2)
//
// Each of these steps vouches for the previous one, so none of them overlap. One sync for both the
// transaction and its record could not tell a torn transaction from a damaged one; journal/design/time-division.md has the numbers.
// What needs no order runs beside them: the device drains while the batch is
// encoded, and bulk I/O resumes while the transaction is published and acknowledged.
package commit

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
)

// Batch is a list of writes that become durable together (I3).
type Batch interface {
	// Encode adds the entries to transaction, and all other changes to metadata. If metadata stays empty, nothing is written.
	Encode(transaction *segmentlog.Transaction, metadata *pebble.Batch) error
	// SavePosition records outside the main store that the batch is durable.
	SavePosition() error
	// Acknowledge releases the dropped side files. The writes complete when Commit returns.
	Acknowledge()
}

// Committer commits the batches of one store. It is not safe for concurrent use.
type Committer struct {
	log  *segmentlog.Log
	disk *scheduler.Disk
	// transaction and metadata are reused by every commit, so that their buffers grow only once.
	transaction segmentlog.Transaction
	metadata    *pebble.Batch
}

// NewCommitter returns the Committer of log, which is on disk. metadata is an empty batch of the log's DB.
func NewCommitter(log *segmentlog.Log, metadata *pebble.Batch, disk *scheduler.Disk) *Committer {
	return &Committer{log: log, disk: disk, metadata: metadata}
}

// Commit makes batch durable and acknowledges it. After an error the store must stop, because a failed sync is never retried.
func (c *Committer) Commit(batch Batch) error {
	c.disk.BeginCommit()
	defer c.disk.EndCommit()
	c.metadata.Reset()
	if err := batch.Encode(&c.transaction, c.metadata); err != nil {
		return err
	}
	if c.metadata.Empty() {
		batch.Acknowledge()
		return nil
	}
	synced, err := c.log.SyncTransaction(&c.transaction, c.metadata)
	if err != nil {
		return err
	}
	recorded, err := synced.SyncRecord()
	if err != nil {
		return err
	}
	c.disk.EndCommit()
	if err := recorded.Publish(); err != nil {
		return err
	}
	if err := batch.SavePosition(); err != nil {
		return err
	}
	batch.Acknowledge()
	return nil
}
