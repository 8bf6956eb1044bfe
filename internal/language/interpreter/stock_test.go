package interpreter

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/lib/json"
	"go.starlark.net/lib/math"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// requireStockBehavior compares the result of main in text, or its error message, with that of the unmodified interpreter.
func requireStockBehavior(t *testing.T, text string) {
	t.Helper()
	thread, options := new(starlark.Thread), &syntax.FileOptions{Set: true, While: true, Recursion: true}
	globals, err := starlark.ExecFileOptions(options, thread, "build.star", text, starlark.StringDict{"json": json.Module, "math": math.Module})
	require.NoError(t, err)
	expected, err := starlark.Call(thread, globals["main"], nil, nil)
	if f := newFixture(t, text); err == nil {
		require.Equal(t, expected.String(), f.runToResult(), text)
	} else {
		actual, _, _ := strings.Cut(f.thread.RunEntry().Error, "\n")
		require.Equal(t, err.Error(), actual, text)
	}
}

func TestReplacedBuiltinsTakeTheStockKeywords(t *testing.T) {
	callees := "all any bytes dict enumerate fail getattr hash int list max min repr reversed set sorted str tuple zip " +
		"json.decode json.encode json.encode_indent json.indent"
	for callee := range strings.FieldsSeq(callees) {
		for _, positional := range []string{"", "[2, 1], ", "'1', ", "b'a', ", "'fail: a', ", "[2, 1], None, "} {
			for _, keyword := range []string{
				"", "key = None", "key = 1", "key = str", "reverse = None", "reverse = 1", "reverse = True", "iterable = [1]", "start = 1",
				"base = None", "x = '1'", "default = None", "sep = None", "sep = '-'", "indent = None", "prefix = 'a'",
			} {
				requireStockBehavior(t, fmt.Sprintf("def main(): return repr(%s(%s%s))", callee, positional, keyword))
			}
		}
	}
}

func TestKeyFunctionCannotMutateTheIterable(t *testing.T) {
	const program = "def main():\n  x = %s\n  def key(v):\n    %s\n    return v\n  result = %s(x, key = key)\n  x.clear()\n  return result"
	for _, callee := range []string{"sorted", "min", "max"} {
		for iterable, mutation := range map[string]string{
			"[2, 1]": "x.append(3)", "list(range(2000))": "x[0] = 1", "{2: 0, 1: 0}": "x.pop(v)", "set([2, 1])": "x.add(3)", "[3, 1]": "pass",
		} {
			requireStockBehavior(t, fmt.Sprintf(program, iterable, mutation, callee))
		}
	}
}
