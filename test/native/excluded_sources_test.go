//go:build linux

package native_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const compileAndRunRules = `
rule compile
  command = cc -g -MD -MF program.d $in -o $out
  depfile = program.d
  deps = gcc
rule check
  command = ./program
build result: check program
`

func TestExcludedSourceReachesNeitherGDBNorAReport(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "gdb", "ninja")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	directory := writeFiles(t, map[string]string{
		".allstopignore": "licensed.c\n!program\n!main.c\n",
		"licensed.c":     "int crash(void) { return *(volatile int *)0; } // EXCLUDED_MARKER\n",
		"main.c":         "int crash(void);\nint main(void) { return crash(); } // PUBLIC_MARKER\n",
		"build.ninja":    compileAndRunRules + "build program: compile main.c licensed.c\n",
	})
	harness.AgeSourcesForNinja()
	runScript(t, directory, "ninja program")
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", directory, "--json", "--remote", "program").Stdout).Build
	output := cluster.RunAllstop("gdb", build, "result", "--", "-batch", "-ex", "up").RequireSuccess(t)
	require.Contains(t, output, "PUBLIC_MARKER")
	require.NotContains(t, output, "EXCLUDED_MARKER")

	reportPath := filepath.Join(t.TempDir(), "report.html")
	cluster.RunAllstop("inspect", build, "--html", reportPath).RequireSuccess(t)
	require.Contains(t, harness.ReadFile(t, reportPath), "PUBLIC_MARKER")
	require.NotContains(t, harness.ReadFile(t, reportPath), "EXCLUDED_MARKER")
}

func TestFrameInSystemHeaderHasSource(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "c++", "ninja")
	cluster := harness.BorrowCluster(t)
	directory := writeFiles(t, map[string]string{
		"main.cc":     "#include <utility>\nint *pointer;\nint main() { std::swap(*pointer, *pointer); }\n",
		"build.ninja": compileAndRunRules + "build program: compile main.cc\n",
	})
	runScript(t, directory, "ninja program")
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", directory, "--json", "--remote", "program").Stdout).Build
	require.Regexp(t, `swap.* at /usr/\S+\n\d+\t *\S`, runDebugger(t, cluster, build, "frame 0\n"))
}
