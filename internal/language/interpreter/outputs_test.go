package interpreter

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listOutputPaths(t *testing.T, expression string) ([]string, error) {
	result := newFixture(t, "a, b = get_source('a'), get_source('b')\ndef main(): return "+expression).thread.RunEntry().Value
	require.NotNil(t, result, expression)
	outputs, err := ListOutputs(result)
	return slices.Sorted(maps.Keys(outputs)), err
}

func TestEveryArtifactOfAResultHasAPath(t *testing.T) {
	const digestOfA = "ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb"
	for expression, expected := range map[string][]string{
		`a`:              {"result"},
		`[a, 1, (2, b)]`: {"0", "2/1"},
		`{"app": a, "lib": {"x.so": b}, "reports": [a]}`: {"app", "lib/x.so", "reports/0"},
		`struct(bin = {"é à/./c": a}, all = set([b]))`:   {"all/0", "bin/é à/c"},
		`{"lib/a": a, "lib": {"b": b, "a": a}, 7: a}`:    {"7", "lib/a", "lib/b"},
		`{"by_artifact": {(a, 1): "passed"}}`:            {"by_artifact/" + digestOfA},
		`{"../text": "no artifact", "": [1], "b": b"x"}`: nil,
	} {
		paths, err := listOutputPaths(t, expression)
		require.NoError(t, err, expression)
		require.Equal(t, expected, paths, expression)
	}
}

func TestConflictingOutputsAreNamed(t *testing.T) {
	for expression, expected := range map[string]string{
		`{"lib/x": a, "lib": struct(x = b)}`: `result["lib/x"] and result["lib"].x are different artifacts with the same path "lib/x"`,
		`{1: a, "1": b}`:                     `result[1] and result["1"] are different artifacts`,
		`{"lib": a, "lib/x/y": b}`:           `the path "lib" is both the file result["lib"] and a directory of result["lib/x/y"]`,
		`{"lib/x/y": b, "lib": a}`:           `the path "lib" is both the file result["lib"] and a directory of result["lib/x/y"]`,
		`{"lib": {"../app": [a]}}`:           `result["lib"]["../app"]: path "../app" is invalid`,
	} {
		_, err := listOutputPaths(t, expression)
		require.ErrorContains(t, err, expected, expression)
	}
}
