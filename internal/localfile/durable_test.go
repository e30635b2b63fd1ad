package localfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDurableWriteReplacesNoLinkOrPipe(t *testing.T) {
	directory := t.TempDir()
	target, link, pipe := filepath.Join(directory, "target"), filepath.Join(directory, "link"), filepath.Join(directory, "pipe")
	require.NoError(t, errors.Join(os.WriteFile(target, []byte("old"), 0o600), os.Symlink("target", link), syscall.Mkfifo(pipe, 0o600)))
	write := func(output io.Writer) error {
		_, err := io.WriteString(output, "new")
		return err
	}
	require.NoError(t, WriteDurably(link, write))
	content, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
	require.ErrorContains(t, WriteDurably(pipe, write), "not a regular file")

	redirected, err := os.Open(target)
	require.NoError(t, err)
	defer redirected.Close()
	require.ErrorContains(t, WriteDurably(fmt.Sprint("/dev/fd/", redirected.Fd()), write), "open descriptor")
}

func TestDurableWriteSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, writeDurably(fs, "/snapshot", func(output io.Writer) error {
		_, err := io.WriteString(output, "rows")
		return err
	}))
	info, err := fs.CrashClone(vfs.CrashCloneCfg{}).Stat("/snapshot")
	require.NoError(t, err)
	require.EqualValues(t, 4, info.Size())
}
