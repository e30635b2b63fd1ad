package cli

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestLineReaderRemovesOnlyLFAndCRLF(t *testing.T) {
	for input, expected := range map[string][]string{
		"": nil, "\r": {"\r"}, "a\r\nb\r": {"a", "b\r"}, "a\rb\r\r\n": {"a\rb\r"}, "a\n\nb": {"a", "", "b"},
	} {
		reader := startLineReader(t.Context(), iotest.DataErrReader(strings.NewReader(input)), nil)
		var lines []string
		for line := range reader.arrived {
			lines = append(lines, string(line))
		}
		require.NoError(t, reader.err)
		require.Equal(t, expected, lines, "input %q", input)
	}
}
