//go:build linux

package suites_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// newZeroCoreLimitComparison returns a comparison whose client has a soft RLIMIT_CORE of 0.
func newZeroCoreLimitComparison(t *testing.T) *comparison {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_CORE, &limit))
	if limit.Max < 1<<20 || harness.ReadFile(t, "/proc/sys/kernel/core_pattern") != "core\n" {
		t.Skip("the kernel does not write the file core into the working directory")
	}
	harness.SkipWithoutPrograms(t, "prlimit")
	c := newComparison(t)
	c.wrapper = append([]string{"prlimit", "--core=0:"}, c.wrapper...)
	return c
}

func TestCrashedChildLeavesNoCoreFileInItsDirectory(t *testing.T) {
	newZeroCoreLimitComparison(t).requireStatus("", `mkdir scratch; sh -c 'cd scratch; kill -ABRT $$'; rmdir scratch`, "passed")
}

// The agent writes the core files of a command whose RLIMIT_CORE is 1. Unlike the kernel, it ignores a limit that the test sets, and omits siginfo.
func TestKernelWritesTheCoreFilesOfATest(t *testing.T) {
	log := newZeroCoreLimitComparison(t).requireResultsOfCTest("", "", scriptTest{name: "unit", script: "test $(prlimit --core --output SOFT --noheadings) -ne 1"})
	require.Contains(t, log, "unit: it ran on node-")
}

func TestProcessOfTheClientIsVisibleToATest(t *testing.T) {
	newComparison(t).requireStatus("", fmt.Sprintf("grep -q suites /proc/%d/comm", os.Getpid()), "passed")
}

func TestParentProcessIDOnANodeChangesNoOutcome(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	const setupScript = `echo 'int main(void) { return getppid() == 1; }' | cc -include unistd.h -xc -o ../program -`
	newComparison(t).requireResultsOfCTest("", setupScript, scriptTest{name: "unit", script: "exec ../program"})
}
