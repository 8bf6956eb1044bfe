//go:build linux

package suites_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestCrashedChildLeavesNoCoreFileInItsDirectory(t *testing.T) {
	harness.SkipWithoutPrograms(t, "prlimit")
	c := newComparison(t)
	c.wrapper = append([]string{"prlimit", "--core=0:"}, c.wrapper...)
	log := c.requireResultsOfCTest("", "", scriptTest{name: "unit", script: `mkdir scratch; sh -c 'cd scratch; kill -ABRT $$'; rmdir scratch`})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestProcessOfTheClientIsVisibleToATest(t *testing.T) {
	newComparison(t).expectStatusMismatch("clients-43", "", fmt.Sprintf("grep -q suites /proc/%d/comm", os.Getpid()), "passed")
}

func TestParentProcessIDOnANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { return getppid() == 1; }' | cc -include unistd.h -xc -o ../program -`
	newComparison(t).requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "exec ../program"})
}
