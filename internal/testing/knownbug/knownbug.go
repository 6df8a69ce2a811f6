// Package knownbug marks the tests of open bugs as expected to fail.
package knownbug

import "testing"

// ExpectFailure takes the result of a check that asserts the correct behaviour, for a bug that
// README.md or docs/limits.md lists. It logs violation, and fails t if violation is nil, because the bug is then fixed.
// A failed set-up must fail t directly, so that it is not mistaken for the bug.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s is expected to fail, but passed: remove ExpectFailure and its entry in README.md", t.Name())
		return
	}
	t.Logf("expected failure: %v", violation)
}
