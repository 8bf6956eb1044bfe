//go:build linux

package operations_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// findProcess returns the pid of a process with commandLine, or 0.
func findProcess(commandLine string) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if content, _ := os.ReadFile(path); string(content) == commandLine {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	return 0
}

// The kill of the sleep stands for a timer of the test that expires during the yield.
func TestTestThatFailsByItsOutputAfterAYieldRunsAgain(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cmake", "ctest", "ninja")
	p, directory, duration := startPool(t, poolOptions{nodeCount: 3}), t.TempDir(), fmt.Sprint("3600.", rand.Uint64())
	p.addUsers("ci", "ada")
	require.NoError(t, os.WriteFile(directory+"/CMakeLists.txt", []byte(`cmake_minimum_required(VERSION 3.20)
project(yields NONE)
enable_testing()
add_test(NAME pattern COMMAND sh -c "sleep `+duration+` || echo FAILED")
set_tests_properties(pattern PROPERTIES FAIL_REGULAR_EXPRESSION FAILED)
`), 0o644))
	harness.RunCommand(t, exec.Command("cmake", "-G", "Ninja", "-S", directory, "-B", directory+"/build")).RequireSuccess(t)
	client := harness.NewCommand(t.Context(), "test", "-C", directory+"/build", "--priority", "low", "--label", "name=n0", "--config", p.getPath("ci.credentials"))
	require.NoError(t, client.Start())
	exited := make(chan struct{})
	go func() {
		_ = client.Wait()
		close(exited)
	}()
	t.Cleanup(func() { <-exited })
	pid := 0
	harness.WaitUntil(t, "the test runs", func() bool {
		pid = findProcess("sleep\x00" + duration + "\x00")
		return pid != 0
	})

	p.submitAs("ada", tickingProgram, "--param", "names=a b")
	p.nodes[0].waitForMetric("allstop_node_slots_yielded", 1)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	e2e.CreateFile(t, p.getPath("end-a"))
	e2e.CreateFile(t, p.getPath("end-b"))
	hasRunAgain := false
	harness.WaitUntil(t, "the test has a verdict or runs again", func() bool {
		nextPID := findProcess("sleep\x00" + duration + "\x00")
		hasRunAgain = nextPID != 0 && nextPID != pid
		return hasRunAgain || wakeup.IsClosed(exited)
	})
	require.True(t, hasRunAgain)
	p.nodes[0].waitForMetric("allstop_node_yield_reruns_total", 1)
}
