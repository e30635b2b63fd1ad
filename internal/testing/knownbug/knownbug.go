// Package knownbug marks the tests of docs/known-issues.md as expected to fail.
package knownbug

import "testing"

// ExpectFailure ends a test of the known issue title. violation is the promise that the test saw broken.
// The test fails if violation is nil, so that a fixed issue cannot stay listed.
func ExpectFailure(t testing.TB, title string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("the known issue %q no longer shows: make this a regular test, and remove the issue from docs/known-issues.md", title)
	}
	t.Logf("expected failure, known issue %q: %v", title, violation)
}
