package localfile

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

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
