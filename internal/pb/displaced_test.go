package pb

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPrefixSelectsADisplacedNameOrItsShortenedStart(t *testing.T) {
	const maxNameBytes = 128
	config := &Descriptor{GroupId: 1 << 53, Name: strings.Repeat("a", maxNameBytes)}
	for _, name := range []string{config.GetDisplacedName(), config.FormatNumberedName(2), config.WithName(config.GetDisplacedName()).FormatNumberedName(2)} {
		require.LessOrEqual(t, len(name), maxNameBytes)
		for length := range maxNameBytes + 1 {
			prefix := config.Name[:length]
			isReported := slices.ContainsFunc(ListShortenedPrefixes(prefix), func(start string) bool { return HasNamePrefix(name, start) })
			require.NotEqual(t, HasNamePrefix(name, prefix), isReported, "name %q, prefix of %d bytes", name, length)
			require.False(t, HasNamePrefix(name, prefix+"."), "the prefix of another tenant selects %q", name)
		}
		require.False(t, slices.ContainsFunc(ListShortenedPrefixes(name), func(start string) bool { return HasNamePrefix(name, start) }), "%q must select itself", name)
	}
}
