package disk

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func openVolume(t *testing.T, fs vfs.FS, directory string) *Volume {
	require.NoError(t, fs.MkdirAll(directory, 0o700))
	volume := Open(t.Context(), Config{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler), RemoveStagedFiles: func() error { return nil }})
	t.Cleanup(volume.WaitUntilStopped)
	return volume
}

// fixture is a volume on an in-memory fault layer.
type fixture struct {
	*Volume
	t      *testing.T
	faults *faultfs.FS
}

func newFixture(t *testing.T) *fixture {
	faults := faultfs.New(vfs.NewMem(), 1)
	return &fixture{openVolume(t, faults, "/node"), t, faults}
}

// runWithFixture runs test under virtual time.
func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t)) })
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func generateData(sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}
