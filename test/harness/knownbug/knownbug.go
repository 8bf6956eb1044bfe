// Package knownbug marks the one assertion of a test that an open bug breaks. The test does its setup with ordinary
// assertions first, so that a failed setup fails it, and only the bug itself counts as the expected failure.
package knownbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// ExpectFailure skips the test if actual differs from expected, which is the right behavior. Otherwise it fails
// the test, since bug id has been fixed: the test must become an ordinary one, and docs/known-issues.md must no longer list the bug.
func ExpectFailure(t testing.TB, id string, expected, actual any) {
	t.Helper()
	AllowFailure(t, id, expected, actual)
	t.Fatalf("the known bug %s did not show: the result is %v, as it should be", id, actual)
}

// AllowFailure is ExpectFailure for a bug that depends on timing, and so passes the test if actual equals expected.
func AllowFailure(t testing.TB, id string, expected, actual any) {
	t.Helper()
	if !assert.ObjectsAreEqual(expected, actual) {
		t.Skipf("expected failure, for the known bug %s: the result is %v, expected %v", id, actual, expected)
	}
}
