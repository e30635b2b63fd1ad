package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHelpShowsEachCommandsDefaultTimeout(t *testing.T) {
	for name, expected := range map[string]string{"import": `\(default 1h0m0s\)`, "read": `\(default 30s\)`} {
		command, _, err := newRootCommand().Find([]string{name})
		require.NoError(t, err)
		require.Regexp(t, `--timeout duration .*`+expected, command.UsageString())
	}
}
