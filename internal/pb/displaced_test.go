package pb

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestDisplacedNameKeepsALongPrefix(t *testing.T) {
	start := strings.Repeat("a", maxDisplacedPrefixBytes)
	prefix := start + "-team."
	name := (&Descriptor{GroupId: 2, Name: prefix + "events"}).GetDisplacedName()
	require.False(t, HasNamePrefix(name, start+"."), "the prefix of another tenant selects %q", name)
	var violation error
	if !HasNamePrefix(name, prefix) {
		violation = fmt.Errorf("the prefix %q does not select %q", prefix, name)
	}
	knownbug.ExpectFailure(t, "A long prefix does not select its displaced groups", violation)
}
