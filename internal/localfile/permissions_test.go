package localfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementKeepsPermissions(t *testing.T) {
	for _, writeFile := range []func(string, func(io.Writer) error) error{WriteAtomically, WriteDurably} {
		for _, mode := range []os.FileMode{0o600, 0o400, 0o664} {
			directory := t.TempDir()
			path := filepath.Join(directory, "output")
			require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
			require.NoError(t, os.Chmod(path, mode))
			requireModes := func(fileCount int) {
				entries, err := os.ReadDir(directory)
				require.NoError(t, err)
				require.Len(t, entries, fileCount)
				for _, entry := range entries {
					info, err := entry.Info()
					require.NoError(t, err)
					require.Equal(t, mode, info.Mode(), entry.Name())
				}
			}
			require.NoError(t, writeFile(path, func(output io.Writer) error {
				requireModes(2)
				_, err := io.WriteString(output, "new")
				return err
			}))
			requireModes(1)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, "new", string(content))
		}
	}
}
