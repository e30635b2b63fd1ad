package commit

import (
	"errors"
	"log/slog"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
)

var errInjected = errors.New("injected")

// tracedBatch lists the steps of its commit. Each says whether bulk I/O may start, and whether readers see the batch.
type tracedBatch struct {
	db         *pebble.DB
	disk       *scheduler.Disk
	steps      []string
	failedStep string
}

func (b *tracedBatch) addStep(name string) error {
	step, permit := name, b.disk.Submit(scheduler.Request{Class: scheduler.ClassImport})
	defer permit.Release()
	select {
	case <-permit.Granted():
		step += ", bulk"
	default:
	}
	if _, closer, err := b.db.Get([]byte("value")); err == nil && closer.Close() == nil {
		step += ", visible"
	}
	if b.steps = append(b.steps, step); name == b.failedStep {
		return errInjected
	}
	return nil
}

func (b *tracedBatch) Encode(transaction *segmentlog.Transaction, metadata *pebble.Batch) error {
	transaction.AddEntry(1, 1, nil, []byte("entry"))
	return errors.Join(metadata.Set([]byte("value"), nil, nil), b.addStep("encode"))
}

func (b *tracedBatch) SavePosition() error { return b.addStep("position") }
func (b *tracedBatch) Acknowledge()        { _ = b.addStep("acknowledge") }

func traceCommit(t *testing.T, failedStep string) (batch *tracedBatch, commitErr error) {
	memory := vfs.NewMem()
	db, err := pebble.Open("db", &pebble.Options{FS: memory})
	require.NoError(t, err)
	defer db.Close()
	batch = &tracedBatch{db: db, disk: scheduler.New(0).NewDisk()}
	batch.disk.Scheduler.RecordActivity(time.Now())
	traceSync := func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncData {
			return nil
		}
		return batch.addStep("sync " + path.Base(op.Path))
	}
	log, err := segmentlog.Open(segmentlog.Config{
		FS: errorfs.Wrap(memory, errorfs.InjectorFunc(traceSync)), Directory: "db", DB: db, SegmentBytes: 1 << 20, CheckpointEntryCount: 100,
		DisableMaintenance: true, Logger: slog.New(slog.DiscardHandler), GetFailure: func() error { return nil }, Fail: func(error) {},
		GetSpace: func() segmentlog.Space { return segmentlog.Space{AvailableBytes: 1 << 40} },
	})
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.Activate(1))
	batch.steps, batch.failedStep = nil, failedStep
	commitErr = NewCommitter(log, db.NewBatch(), batch.disk).Commit(batch)
	return batch, commitErr
}

func TestCommitTakesItsStepsInOrderUntilOneFails(t *testing.T) {
	expected := []string{"encode", "sync segment-00000000.log", "sync log-tail", "position, bulk, visible", "acknowledge, bulk, visible"}
	synctest.Test(t, func(t *testing.T) {
		batch, err := traceCommit(t, "")
		require.NoError(t, err)
		require.Equal(t, expected, batch.steps)
		for index, step := range expected[:len(expected)-1] {
			name, _, _ := strings.Cut(step, ",")
			batch, err = traceCommit(t, name)
			require.ErrorIs(t, err, errInjected)
			require.Equal(t, expected[:index+1], batch.steps)
			select {
			case <-batch.disk.Submit(scheduler.Request{Class: scheduler.ClassImport}).Granted():
			default:
				require.Fail(t, "bulk I/O is still paused", "after the failure of %s", name)
			}
		}
	})
}
