//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

func TestValueOfANodeMakesNoFailingTestPass(t *testing.T) {
	c := newComparison(t)
	for bug, script := range map[string]string{
		"clients-30": `test "$(stat -c %h parent)" != "$(cat count)"`,
		"clients-38": `test -O /etc/passwd`,
		"clients-43": `test "$PPID" -lt 200`,
	} {
		directory := c.createCMakeProject("", "mkdir -p parent/a parent/b parent/c; stat -c %h parent >count", scriptTest{name: "unit", script: script})
		expected := c.runCTest(directory)
		actual, log := c.runOnPool(directory)
		require.Contains(t, actual, "unit", log)
		// ctest agrees with a node as root, in a new container, and on a file system that does not count subdirectories.
		t.Run(bug, func(t *testing.T) { knownbug.AllowFailure(t, "clients-43", expected, actual) })
	}
}
