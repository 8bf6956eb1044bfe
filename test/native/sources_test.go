//go:build linux

package native_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const tracedSourceProgram = `
def compile_object(source):
    return run_command(["cc", "-g", "-c", "main.c"], inputs = {"main.c": source}, outputs = ["main.o"]).outputs["main.o"]
def patch_source(source):
    return run_command(["sed", "-i", "s/original/patched/", "main.c"], inputs = {"main.c": source}, outputs = ["main.c"]).outputs["main.c"]
def main():
    hang, unrelated = get_source("tests/main.c"), get_source("main.c")
    objects = {"%%d.o" %% index: join_thread(spawn_thread(compile_object, source)) for index, source in enumerate([%s])}
    program = run_command(["cc", "-o", "test"] + objects.keys(), inputs = objects, outputs = ["test"]).outputs["test"]
    run_command(["./test"], inputs = {"test": program, %s}, timeout_ms = 1000)
`

func TestNativeFrameShowsTheCompiledSourceOrNone(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	cases := []struct{ sources, otherInputs, expected string }{
		{"hang", "", "// original"},
		{"hang", `"main.c": unrelated`, "// original"},
		{"patch_source(hang)", "", "// patched"},
		{"hang, unrelated", "", ""},
	}
	var builds []string
	for _, test := range cases {
		builds = append(builds, submitFiles(t, cluster, map[string]string{
			"tests/main.c": "#include <unistd.h>\nint main(void) { pause(); } // original\n",
			"main.c":       "\nint value; // unrelated\n",
			"build.star":   fmt.Sprintf(tracedSourceProgram, test.sources, test.otherInputs),
		}))
	}
	for index, test := range cases {
		cluster.WaitForBuild(builds[index])
		report := cluster.RunAllstop("inspect", builds[index], "native", "1").RequireSuccess(t)
		require.Contains(t, report, "main at main.c:2")
		require.Contains(t, report, test.expected, test)
		require.Equal(t, min(len(test.expected), 1), strings.Count(report, "// "), report)
	}
}

func TestSourceOfAProgramThatTheFailedCommandHasBuilt(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.BorrowCluster(t)
	for script, expected := range map[string]string{
		"cc -g main.c -o test": "// original",
		"sed -i s/original/patched/ main.c; cc -g main.c -o test":                              "// patched",
		"cc -g main.c -o test; touch -d '1 minute ago' test; sed -i s/original/edited/ main.c": "",
		"cc other.o -o test": "",
	} {
		otherInputs := "{}"
		if strings.Contains(script, "other.o") {
			otherInputs = `run_command(["cc", "-g", "-c", "main.c", "-o", "other.o"], inputs = {"main.c": get_source("other.c")}, outputs = ["other.o"]).outputs`
		}
		build := submitFiles(t, cluster, map[string]string{
			"main.c":     "int main(void) { return *(volatile int *)0; } // original\n",
			"other.c":    "int main(void) { return *(volatile int *)0; } // other\n",
			"build.star": fmt.Sprintf("def main():\n    run_command(['sh', '-c', %q], inputs = {'main.c': get_source('main.c')} | %s)\n", script+"; ./test", otherInputs),
		})
		cluster.WaitForBuild(build)
		report := cluster.RunAllstop("inspect", build, "native", "1").RequireSuccess(t)
		require.Contains(t, report, "main at main.c:1")
		assert.Contains(t, report, expected, script)
		assert.Equal(t, min(len(expected), 1), strings.Count(report, "// "), script)
	}
}

// The compiler's own edge edits the file, so the object and the program are both newer than the edit.
func TestSourceThatWasEditedDuringANinjaBuildIsNotShown(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.BorrowCluster(t)
	for editedFile, expectedCount := range map[string]int{"unrelated.h": 1, "crash.h": 0} {
		directory := writeFiles(t, map[string]string{
			"main.c": "#include \"crash.h\"\n", "crash.h": "int main(void) { return *(volatile int *)0; } // original\n", "unrelated.h": "",
			"build.ninja": `
rule compile
  command = cc -g -MD -c $in -o $out && sed -i s/original/edited/ ` + editedFile + ` && touch $out
  depfile = main.d
  deps = gcc
rule link
  command = cc $in -o $out
rule copy
  command = cp $in $out
rule check
  command = ./program
build main.o: compile main.c
build linked: link main.o
build program: copy linked
build result: check program
`})
		build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", directory, "--json", "--remote", "program").Stdout).Build
		report := runDebugger(t, cluster, build, "frame 0\n")
		require.Contains(t, report, "crash.h:1")
		require.Equal(t, expectedCount, min(strings.Count(report, "// "), 1), report)
	}
}

func TestSourceThatAnOlderFileHasReplacedIsNotShown(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	cluster := harness.BorrowCluster(t)
	directory := writeFiles(t, map[string]string{
		"main.c": "int main(void) { return *(volatile int *)0; } // original\n", "other.c": "// never compiled\n",
		"build.ninja": "rule compile\n  command = cc -g $in -o $out\nrule check\n  command = ./program\nbuild program: compile main.c\nbuild result: check\ndefault result\n",
	})
	cluster.RunAllstop("ninja", "-C", directory, "program").RequireSuccess(t)
	readFrame := func() string {
		build := harness.DecodeJSON[dapclient.Build](t, cluster.RunAllstop("ninja", "-C", directory, "--json").Stdout).Build
		return runDebugger(t, cluster, build, "frame 0\n")
	}
	require.Contains(t, readFrame(), "// original")
	runScript(t, directory, "touch -d '1 hour ago' other.c && mv other.c main.c")
	report := readFrame()
	require.Contains(t, report, "main.c:1")
	require.NotContains(t, report, "// ")
}
