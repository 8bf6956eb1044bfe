//go:build linux

package ninjapool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestOutputThatQuotesAnExcludedFileStaysOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "ctest")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, `rule cc
  command = gcc -Wall -c $in -o $out
build warning.o: cc ../vendor/warning.c
build error.o: cc ../vendor/error.c || warning.o
`, map[string]string{
		"CMakeLists.txt":          "",
		"vendor/.allstopignore":   "*.c\n",
		"vendor/warning.c":        "int main(void) { int unused; } // EXCLUDED_MARKER_warning\n",
		"vendor/error.c":          "int value = missing; // EXCLUDED_MARKER_error\n",
		"out/CMakeCache.txt":      "CMAKE_HOME_DIRECTORY:INTERNAL=..\n",
		"out/CTestTestfile.cmake": `add_test(unit sh -c "cat ../v*/e*; false")` + "\nset_tests_properties(unit PROPERTIES FIXTURES_SETUP f)\n",
	})
	require.Regexp(t, "(?s)EXCLUDED_MARKER_warning.*EXCLUDED_MARKER_error", harness.RunCommand(t, p.newCommand("ninja", "-C", p.getPath("out"))).Stdout)
	require.Contains(t, harness.RunCommand(t, p.newCommand("test", "-C", p.getPath("out"))).Stdout, "EXCLUDED_MARKER_error")
	require.Contains(t, cluster.RunAllstop("logs", "b-1").Stdout, "The client does not send this output")
	for _, build := range []string{"b-1", "b-2"} {
		require.NotContains(t, cluster.WaitForBuild(build).Error, "EXCLUDED_MARKER")
		// A cut is compressed on the disks.
		cluster.RunAllstop("inspect", build, "--html", p.getPath("report.html")).RequireSuccess(t)
		require.NotContains(t, harness.ReadFile(t, p.getPath("report.html")), "EXCLUDED_MARKER")
	}
	require.Empty(t, listStoredMarkers(t, cluster))
}
