package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportKeyIsThatOfTheFirstRelease(t *testing.T) {
	const key = `import "é \"a\"\xff" 99aa06d3014798d86001c324468d497f "job 1"`
	require.Equal(t, key, FormatImportKey("job 1", []byte("é \"a\"\xff"), ComputeDigest(nil), 0))
	jobID, file := ParseImportKey(key)
	require.Equal(t, []string{"job 1", "é \"a\"\xff"}, []string{jobID, string(file.GetName())})
	for _, other := range []string{"", `import "a" 99 ""`, key + " ", key[:len(key)-1]} {
		_, file := ParseImportKey(other)
		require.Nil(t, file, other)
	}
}
