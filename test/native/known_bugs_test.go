//go:build linux

package native_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

func TestSourceThatItsCompilerCommandHasPatched(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.BorrowCluster(t)
	build := submitFiles(t, cluster, map[string]string{
		"main.c": "#include <unistd.h>\nint main(void) { pause(); } // original\n",
		"build.star": `
def main():
    compiled = run_command(["sh", "-c", "sed -i s/original/patched/ main.c && cc -g main.c -o test"], inputs = {"main.c": get_source("main.c")}, outputs = ["test"])
    run_command(["./test"], inputs = compiled.outputs, timeout_ms = 1000)
`})
	cluster.WaitForBuild(build)
	report := cluster.RunAllstop("inspect", build, "native", "1").RequireSuccess(t)
	require.Contains(t, report, "main at main.c:2")
	require.NotContains(t, report, "// original")
}

// inspectHungTest compiles main.o of a test that hangs, configures targets, runs script in the source directory, and returns the report of its stack.
func inspectHungTest(t *testing.T, cluster *harness.Cluster, targets, properties, script string) string {
	harness.SkipWithoutPrograms(t, "cc", "cmake", "ninja")
	directory := writeFiles(t, map[string]string{
		"main.c": "#include <unistd.h>\nint main(void) { pause(); } // original\n",
		"CMakeLists.txt": "cmake_minimum_required(VERSION 3.22)\nproject(p C)\nenable_testing()\n" + targets + "\n" +
			"set_tests_properties(unit PROPERTIES TIMEOUT 3 " + properties + ")\n",
	})
	runScript(t, directory, "touch -d '2 minutes ago' main.c; cc -g -c main.c; CFLAGS=-g cmake -S . -B build -G Ninja; "+script)
	build := harness.DecodeJSON[struct{ Build string }](t, cluster.RunAllstop("test", "-C", directory+"/build", "--json").Stdout).Build
	report := cluster.RunAllstop("inspect", build, "native", "2").RequireSuccess(t)
	require.Contains(t, report, "main.c:2")
	return report
}

func TestSourceThatWasEditedAfterItsCompilationIsNotShown(t *testing.T) {
	t.Parallel()
	for name, properties := range map[string]string{"node": "", "client": "FIXTURES_SETUP f"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.BorrowCluster(t)
			const targets = "add_executable(program main.c)\nadd_test(NAME unit COMMAND program)"
			require.Contains(t, inspectHungTest(t, cluster, targets, properties, "ninja -C build"), "// original")
			require.NotContains(t, inspectHungTest(t, cluster, targets, properties, "ninja -C build; sed -i s/original/edited/ main.c; touch build/program"), "// edited")
		})
	}
}

func TestEditedSourceWithoutAnyRecordOfItsCompilationIsNotShown(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	for link, targets := range map[string]string{
		"cc main.o -o program": "add_test(NAME unit COMMAND ${CMAKE_SOURCE_DIR}/program)",
		"ninja -C build":       "add_executable(program main.o)\nset_target_properties(program PROPERTIES LINKER_LANGUAGE C)\nadd_test(NAME unit COMMAND program)",
	} {
		require.NotContains(t, inspectHungTest(t, cluster, targets, "", "sed -i s/original/edited/ main.c; touch main.o; "+link), "// edited", link)
	}
}

func TestExportHasUndeclaredFileThatTheCommandHadNotRead(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	source := writeFiles(t, map[string]string{"data.txt": "data\n", "check": "#!/bin/sh\nfalse && cat data.txt\n", "build.ninja": "rule check\n  command = ./check\nbuild result: check\n"})
	require.NoError(t, os.Chmod(filepath.Join(source, "check"), 0o755))
	build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", source, "--json", "--remote", "check").Stdout).Build
	directory := t.TempDir()
	cluster.RunAllstop("export", build, "result", "--output-directory", directory).RequireSuccess(t)
	knownbug.ExpectFailure(t, "debugger-18", "data\n", e2e.ReadFile(filepath.Join(directory, "inputs", source, "data.txt")))
}

func TestStackHasTimedOutCommandThatWasNotChecked(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	command := cluster.NewCommand("debug", harness.WriteProgram(t, "def main():\n    run_command(['sleep', '3600'], timeout_ms = 1000, check = False)\n    breakpoint()\n"))
	command.Stdin = strings.NewReader("run\nbt\n")
	output := harness.RunCommand(t, command).RequireSuccess(t)
	require.Contains(t, output, "main at build.star:3")
	require.Contains(t, output, "nanosleep")
}

func TestLocalCrashUnderTimeoutHasStack(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "timeout")
	cluster := harness.BorrowCluster(t)
	getStack := func(prefix string) string {
		directory := writeFiles(t, map[string]string{"crash.c": inlinedCrashProgram, "build.ninja": "rule run\n  command = " + prefix + "./crash\nbuild crash_test: run crash\n"})
		runScript(t, directory, "cc -g crash.c -o crash")
		command := cluster.NewCommand("ninja", "-C", directory, "--json")
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -c 0; exec "$@"`, "sh"}, command.Args...)
		build := harness.DecodeJSON[dapclient.Build](t, harness.RunCommand(t, command).Stdout).Build
		return cluster.RunAllstop("inspect", build, "native", "crash_test").RequireSuccess(t)
	}
	require.Contains(t, getStack(""), "store_value")
	require.Contains(t, getStack("timeout 60 "), "store_value")
}
