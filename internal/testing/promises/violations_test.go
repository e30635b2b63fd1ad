package promises

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// violations holds one line for each broken promise, which starts with the promise's name.
type violations []string

func (v *violations) require(holds bool, promise, format string, args ...any) {
	if !holds {
		*v = append(*v, promise+": "+fmt.Sprintf(format, args...))
	}
}

// requireViolation ignores the part of name after a slash, which tells apart the cases of one promise.
func requireViolation(t *testing.T, found violations, name string) {
	t.Helper()
	promise, _, _ := strings.Cut(name, "/")
	require.Contains(t, "\n"+strings.Join(found, "\n"), "\n"+promise+": ", name)
}

// checkBadHistories requires that build returns a valid history, and that check reports each change to it.
func checkBadHistories[H any](t *testing.T, build func() H, check func(H) violations, changes map[string]func(H)) {
	t.Helper()
	require.Empty(t, check(build()))
	for name, change := range changes {
		changed := build()
		change(changed)
		requireViolation(t, check(changed), name)
	}
}
