package sidestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

// startStalledRead starts a read whose consumer blocks until finish is called.
func (f *fixture) startStalledRead(payload *Payload) (finish func() error) {
	resumed, result := make(chan struct{}), make(chan error, 1)
	payload.MarkRevocable()
	go func() {
		result <- payload.ReadChunks(f.t.Context(), NewChunkPool(ChunkBytes), 0, len(payload.PayloadInfo().ChunkChecksums), scheduler.ClassRead, func(int, *Chunk) error {
			select {
			case <-resumed:
			case <-f.t.Context().Done():
			}
			return nil
		})
	}()
	return func() error {
		close(resumed)
		return <-result
	}
}

func TestReadOfAReleasedPayloadEndsAfterItsGracePeriod(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		name := makeName(2, 1)
		payloadInfo := f.importPayload(name, generateData(1, 3*ChunkBytes))
		quick, early, late := f.Acquire(testGroupID, payloadInfo), f.Acquire(testGroupID, payloadInfo), f.Acquire(testGroupID, payloadInfo)
		finishQuick, finishEarly := f.startStalledRead(quick), f.startStalledRead(early)
		advanceTime(time.Hour)
		f.Release([]FileName{name})
		advanceTime(readGracePeriod - time.Second)
		require.NoError(t, finishQuick())
		quick.Unpin()
		finishLate := f.startStalledRead(late)

		advanceTime(time.Second)
		f.requireEmpty()
		require.ErrorIs(t, finishEarly(), ErrReleased)
		require.ErrorIs(t, finishLate(), ErrReleased)
		require.Empty(t, f.damages)
	})
}

func TestReadOfAPayloadThatIsReferencedAgainContinues(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		payload := f.Acquire(testGroupID, f.importPayload(makeName(2, 1), generateData(1, 3*ChunkBytes)))
		finish := f.startStalledRead(payload)
		f.Release([]FileName{makeName(2, 1)})
		advanceTime(time.Second)
		f.linkPayload(payload, makeName(2, 2))
		advanceTime(time.Hour)
		require.NoError(t, finish())
	})
}
