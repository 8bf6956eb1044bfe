package interpreter

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestInvalidProgramsAreRefused(t *testing.T) {
	const main = "\ndef main(): pass"
	for expected, files := range map[string][]string{
		"build.star:1:11: got ':'":                       {"def main(:\n"},
		"build.star:2:12: undefined: missing":            {"def main():\n    return missing"},
		"build.star:1:6: cannot load a.star":             {`load("a.star", "a")`},
		`path "../a.star" is invalid`:                    {`load("../a.star", "a")`, "../a.star", "a = 1"},
		`path "/a.star" is invalid`:                      {`load("/a.star", "a")`, "/a.star", "a = 1"},
		"load cycle: a.star -> b.star -> a.star":         {`load("a.star", "a")`, "a.star", `load("b.star", "b")`, "b.star", `load("./a.star", "a")`},
		"name b not found in module a.star":              {`load("a.star", "b")` + main, "a.star", "a = 1"},
		"no top-level function main()":                   {"main = 1"},
		"function main is missing the argument a":        {"def main(a): pass"},
		"print: not allowed in top-level code":           {"print(1)" + main},
		"get_time_ms: not allowed in top-level code":     {"def f(): return get_time_ms()\na = f()" + main},
		"get_current_thread: not allowed in top-level":   {"a = get_current_thread()" + main},
		"fail: stop\n  at <toplevel> (a.star:1:9)":       {`load("a.star", "a")` + main, "a.star", `a = fail("stop")`},
		`parameter text is "abc"; expected a decimal`:    {`a = get_param("text", 1)` + main},
		`parameter text is "abc"; expected a bool`:       {`a = get_param("text", False)` + main},
		"global a cannot be frozen: a function is cycli": {"def f():\n    def g(): return g\n    return g\na = f()" + main},
		"global a cannot be frozen: a list is":           {"def f():\n    a = []\n    for _ in range(5000): a = [a]\n    return a\na = f()" + main},
		"excessive nesting":                              {"a = " + strings.Repeat("(", 100_000)},
		"exceeds the limit of 4194304":                   {strings.Repeat("\n", 5<<20)},
	} {
		program, err := compileFiles(files[0], files[1:]...)
		if err == nil {
			program.Params = map[string]string{"text": "abc"}
			_, err = LoadProgram(context.Background(), program, fakeWorkspace{})
		}
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadEndsWithItsContext(t *testing.T) {
	program, err := compileFiles("def spin():\n    while True: pass\nspin()")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_, err = LoadProgram(ctx, program, fakeWorkspace{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestModulesAreSharedAndFrozen(t *testing.T) {
	f := newFixture(t, "\uFEFFload('lib/é a.star', 'a')\r\nload('./lib/b.star', other = 'b')\r\ndef main():\r\n    print(a == other, '''x\r\ny''')\r\n    a.append(1)\r\n",
		"lib/é a.star", "a = [lambda: 1]", "lib/b.star", "load('lib/é a.star', 'a')\nb = a", "empty.star", "")
	require.Equal(t, "append: cannot append to frozen list\n  at main (build.star:6:13)", f.thread.RunEntry().Error)
	require.Equal(t, "True x\ny", string(f.requests[0].GetPrint()))
	require.Len(t, f.compiled.Modules, 3)
}

func TestTopLevelCodeReadsParametersAndSources(t *testing.T) {
	f := newFixture(t, `
params = [get_param("count", 0), get_param("count"), get_param("verbose", False), get_param("other", 7), get_param("other")]
sources = [get_source("./a//b.c").size, glob_sources("./*.c", "**"), compute_sha256(b"abc")[:8]]
def main(): return params + sources`)
	require.Equal(t, `[12, "12", True, 7, None, 5, ["*.c", "**"], "ba7816bf"]`, f.runToResult())
	require.Empty(t, f.requests)
}

func TestResultIsConvertedForClients(t *testing.T) {
	f := newFixture(t, `def main(): return {"out/./app": get_source("a"), 1: [None, True, 1 << 70, 0.5, float("inf"), b"x", b"\xff", "é"[:1], set([2])], "s": struct(f = main, t = get_current_thread()), "e": {}}`)
	result := f.thread.RunEntry().Value
	converted, err := ConvertToJSON(result, f.compiled.Functions)
	require.NoError(t, err)
	require.JSONEq(t, `{"out/./app": {"digest": "ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb", "size": 1},
		"1": [null, true, 1180591620717411303424, 0.5, "+inf", "x", "b\"\\xff\"", "\"\\xc3\"", [2]], "s": {"f": "<function main>", "t": "Thread(1)"}, "e": {}}`, string(converted))
	outputs, err := ListOutputs(result)
	require.NoError(t, err)
	require.Len(t, outputs, 1)
	require.EqualValues(t, 1, outputs["out/app"].Size)
	require.Equal(t, "True", QueryValue(result, nil, &pb.Query{Path: []uint32{1}, Start: 1, Count: 1}).Children[0].Value)

	_, err = ListOutputs(newFixture(t, `def main(): return {"../app": get_source("a")}`).thread.RunEntry().Value)
	require.ErrorContains(t, err, `path "../app" is invalid`)
}
