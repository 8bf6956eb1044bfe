//go:build linux

package native_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
