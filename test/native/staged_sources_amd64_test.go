//go:build linux

package native_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const stagingFunctions = `
def stage(name):
    return {"main.c": get_source(name + "/main.c")}

def compile(name, *flags):
    return run_command(["cc", "-g", "main.c", "-o", "test"] + list(flags), inputs = stage(name), outputs = ["test"]).outputs

def compile_in_directory(name, script = ":", padding = 0):
    copied = run_command(["sh", "-c", "mkdir src; cp main.c src; truncate -s %d src/data" % padding], inputs = stage(name), outputs = ["src"])
    return run_command(["sh", "-c", script + "; cc -g src/main.c -o test"], inputs = copied.outputs, outputs = ["test"]).outputs

def compile_and_sync(name):
    outputs = compile(name)
    sync_artifact(outputs["test"])
    return outputs

def link_both():
    objects = {}
    for name, flag in [("first", "-Dmain=other"), ("second", "-Dmain=main")]:
        objects[name + ".o"] = compile(name, "-c", flag)["test"]
    return run_command(["cc", "first.o", "second.o", "-o", "test"], inputs = objects, outputs = ["test"]).outputs

def run(inputs, script = ":"):
    run_command(["sh", "-c", script + "; ./test"], inputs = inputs)

def main():
    for name in ["first", "second"]:
`

func TestBreakpointAppliesToOneOfTwoSourcesThatAreStagedUnderOneName(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	const otherContent, unproved = "has other content than your file", "cannot tell whether main.c of test is your file: "
	for _, test := range []struct{ name, statement, location, expectedPasses, expectedProblem string }{
		{"input", `run(compile(name))`, "second/main.c", "2", otherContent},
		{"prefix map", `run(compile(name, "-ffile-prefix-map=/allstop/work=/mapped"))`, "second/main.c", "2", otherContent},
		{"relative prefix map", `run(compile(name, "-ffile-prefix-map=/allstop/work=."))`, "first/main.c", "1", otherContent},
		{"directory", `run(compile_in_directory(name))`, "second/src/main.c", "2", otherContent},
		{"large directory", `run(compile_in_directory(name, padding = 65 << 20))`, "second/src/main.c", "2", otherContent},
		{"changed directory", `run(compile_in_directory("second", "sed -i s/=.2/=3/ src/main.c"))`, "second/src/main.c", "", "cannot tell whether src/main.c"},
		{"own program", `run(stage(name), "cc -g main.c -o test")`, "second/main.c", "2", otherContent},
		{"replaced program", `run(stage(name) | compile("second"), "cc -g main.c -o test")`, "second/main.c", "2", unproved},
		{"changed input", `run(stage("second"), "sed -i s/=.2/=3/ main.c; cc -g main.c -o test")`, "second/main.c", "", unproved},
		{"both in one program", `run(link_both())`, "second/main.c", "", unproved},
		{"synced", `run(compile_and_sync(name))`, "second/main.c", "", unproved},
		{"synced, by name", `run(compile_and_sync(name))`, "native:main.c", "12", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			source := "int main(void) {\n  int number = N;\n  return !number;\n}\n"
			first, second := strings.Replace(source, "N", "1", 1), strings.Replace(source, "N", "2", 1)
			directory := writeFiles(t, map[string]string{
				"first/main.c": first, "second/main.c": second, "second/src/main.c": second, "build.star": stagingFunctions + "        " + test.statement + "\n",
			})
			script := "logpoint " + test.location + ":3 passed {number}\nrun\n"
			output, passes := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", directory+"/build.star"), script), ""
			for _, match := range regexp.MustCompile(`\] passed (\d)`).FindAllStringSubmatch(output, -1) {
				passes += match[1]
			}
			require.Equal(t, test.expectedPasses, passes, output)
			require.Contains(t, output, test.expectedProblem)
		})
	}
}

func TestFunctionBreakpointNamesALineOfEverySource(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	source := "int main(void) {\n  return 0;\n}\n"
	directory := writeFiles(t, map[string]string{"first/main.c": source, "second/main.c": source, "build.star": stagingFunctions + "        run(compile_and_sync(name))\n"})
	adapter, ctx := harness.StartAdapter(t), harness.NewContext(t)
	require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": directory + "/build.star", "config": harness.BorrowCluster(t).ConfigPath}, func() error {
		return adapter.CallAdapter(ctx, "setFunctionBreakpoints", dap.SetFunctionBreakpointsArguments{Breakpoints: []dap.FunctionBreakpoint{{Name: "native:main.c:2"}}}, nil)
	}))
	for range 2 {
		stopped, err := adapter.WaitForStop(ctx)
		require.NoError(t, err)
		require.Equal(t, 1, stopped.HitCount)
		require.NoError(t, adapter.ContinueBuild(ctx, stopped.ThreadId))
	}
	ended, err := adapter.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "null", string(ended.Result), ended.Error)
}
