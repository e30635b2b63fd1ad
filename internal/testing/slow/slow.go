// Package slow marks the tests that `go test -short` omits: those that run the binary, and others that take several seconds.
package slow

import "testing"

// SkipIfShort skips the test under -short.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits slow tests")
	}
}
