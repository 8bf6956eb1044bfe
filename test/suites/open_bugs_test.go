//go:build linux

package suites_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// The test takes about a second under ctest.
func TestInterceptionMakesNoLabelledTestTimeOut(t *testing.T) {
	harness.SkipWithoutPrograms(t, "perl")
	c := newComparison(t)
	statuses, _ := c.runOnPool(c.createCMakeProject("", "", scriptTest{name: "unit", script: `exec perl -e 'stat "." for 0..1000000'`, properties: "TIMEOUT 3"}), "--label", "os=linux")
	knownbug.AllowFailure(t, "repeat-times-out-good-test", "passed", statuses["unit"])
}
