//go:build linux

package ninjapool_test

import (
	"regexp"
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

func TestDetachedBuildSavesWithheldOutputOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "ctest")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	p := newProject(t, cluster, `rule cc
  command = gcc -Wall -c $in -o $out
build warning.o: cc ../warning.c
build error.o: cc ../error.c || warning.o
build copy: run
  script = ../copy.tool ../../cache/allstop/withheld
`, map[string]string{
		".allstopignore":          "warning.c\n",
		"warning.c":               "int main(void) { int unused; } // EXCLUDED_MARKER_warning\n",
		"error.c":                 "int value = missing_name;\n",
		"copy.tool":               `cat "$1"/*/output.log >copy`,
		"out/CTestTestfile.cmake": `add_test(unit sh -c "cat ../w*; false")` + "\nset_tests_properties(unit PROPERTIES FIXTURES_SETUP f)\n",
	})
	readSavedOutput := func(build string) string {
		result := cluster.RunAllstop("wait", build)
		require.NotContains(t, result.Stdout+result.Stderr, "EXCLUDED_MARKER")
		match := regexp.MustCompile(`saved it in (.*\.log)`).FindStringSubmatch(result.Stderr)
		require.NotNil(t, match, result.Stderr)
		return harness.ReadFile(t, match[1])
	}
	p.runNinja("--detach", "error.o").RequireSuccess(t)
	require.Regexp(t, "(?s)warning.o.*EXCLUDED_MARKER_warning.*error.o.*missing_name", readSavedOutput("b-1"))
	harness.RunCommand(t, p.newCommand("test", "-C", p.getPath("out"), "--detach")).RequireSuccess(t)
	require.Regexp(t, "(?s)unit.*EXCLUDED_MARKER_warning", readSavedOutput("b-2"))

	// A node cannot read the saved output, even if its command names the directory.
	require.Contains(t, p.requireRuns(map[string]string{"copy": "client"}, "copy"), "an .allstopignore excludes it")
	require.Contains(t, p.readFile("out/copy"), "EXCLUDED_MARKER_warning")
	require.Empty(t, listStoredMarkers(t, cluster))
}
