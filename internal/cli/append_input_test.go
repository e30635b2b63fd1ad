package cli

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputFileThatIsRewrittenAtItsSizeIsIncomplete(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(path, []byte("old old"), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	input, err := openInputFile(path, &appendFlags{})
	require.NoError(t, err)
	defer input.close()
	_, err = input.ReadAt(make([]byte, 4), 0)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("new new"), 0o600))
	_, err = input.ReadAt(make([]byte, 3), 4)
	require.ErrorContains(t, err, "changed during the append")
}

func TestLinesOfAFileMayOnlyGrow(t *testing.T) {
	for content, isAccepted := range map[string]bool{"cpu,1\ncpu,2\ncpu,3\n": true, "": false, "memory,1\nmemory,2\n": false} {
		path := filepath.Join(t.TempDir(), "lines")
		require.NoError(t, os.WriteFile(path, []byte("cpu,1\ncpu,2\n"), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
		input, err := openInputFile(path, &appendFlags{hasLines: true})
		require.NoError(t, err)
		_, err = input.Read(make([]byte, 8))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if rest, err := io.ReadAll(input); isAccepted {
			require.NoError(t, err)
			require.Equal(t, content[8:], string(rest))
		} else {
			require.ErrorContains(t, err, "changed during the append")
			require.Empty(t, rest)
		}
		input.close()
	}
}

func TestPipeThatEndsAfterAnInterruptIsIncomplete(t *testing.T) {
	// Main's handler keeps the process alive in the same way.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	defer signal.Stop(signals)
	for _, interrupt := range []syscall.Signal{0, syscall.SIGINT, syscall.SIGTERM} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		input, err := openInputFile(fmt.Sprint("/dev/fd/", reader.Fd()), &appendFlags{})
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(os.Getpid(), interrupt))
		if interrupt != 0 {
			<-signals
		}
		require.NoError(t, writer.Close())
		_, err = io.ReadAll(input)
		require.Equal(t, interrupt != 0, err != nil, "signal %d, error %v", interrupt, err)
		input.close()
		require.NoError(t, reader.Close())
	}
}
