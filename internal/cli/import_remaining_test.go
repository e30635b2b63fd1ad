package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestRemainingManifestIsInvalidatedInEachSavedFormat(t *testing.T) {
	t.Parallel()
	text := remainingHeader + "g,/données" + strings.Repeat(",", strings.Count(remainingHeader, ",")-1) + "\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for format, content := range map[string]string{
		"unchanged":  text,
		"BOM and CR": "\ufeff" + strings.ReplaceAll(text, "\n", "\r"),
		"quoted":     `"` + strings.TrimSuffix(strings.NewReplacer(",", `","`, "\n", "\"\n\"").Replace(text), `"`),
		"semicolons": strings.ReplaceAll(text, ",", ";"),
		"UTF-16":     utf16Text,
	} {
		command := importCommand{remainingPath: filepath.Join(t.TempDir(), "left.csv")}
		require.NoError(t, os.WriteFile(command.remainingPath, []byte(content), 0o600))
		require.NoError(t, command.invalidateRemaining(), format)
		marked, err := os.ReadFile(command.remainingPath)
		require.NoError(t, err)
		require.Contains(t, string(marked), outdatedMarker, format)
		// The marker of this process is ignored, and that of any other refuses the manifest.
		list, err := loadManifest(command.remainingPath)
		require.NoError(t, err, format)
		require.Equal(t, "/données", list.entries[0].path, format)
		_, err = parseManifest(strings.NewReader(strings.Replace(string(marked), outdatedMarker, "OUTDATED,,0123456789abcdef\n", 1)), "left.csv")
		require.ErrorContains(t, err, "is outdated", format)
	}
}
