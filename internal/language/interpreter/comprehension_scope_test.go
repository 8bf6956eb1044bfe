package interpreter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestComprehensionVariableShadowsLocalOnlyInItsScope(t *testing.T) {
	for expression, expected := range map[string]string{
		`[path for path in inspect(count, [path + "/a"])]`:                   `"lib"`,
		`{path: 1 for path in inspect(count, [path + "/a"])}`:                `"lib"`,
		`[path for path in [x for x in inspect(count, [path + "/a"])]]`:      `"lib"`,
		`[inspect(count, path) for path in [path + "/a"]]`:                   `"lib/a"`,
		`[path for path in [path + "/a"] if inspect(count, path)]`:           `"lib/a"`,
		`[x for path in [path + "/a"] for x in inspect(count, [path])]`:      `"lib/a"`,
		`[[path for path in inspect(count, [1])] for path in [path + "/a"]]`: `"lib/a"`,
	} {
		f := newFixture(t, `
def inspect(count, result):
    if count == 1:
        breakpoint()
    return result
def main():
    for count, path in enumerate(["src", "lib"]):
        objects = `+expression+"\n")
		f.runWithInspection(func(Trap) {
			require.Contains(t, f.listLocals(1), "path="+expected, expression)
			require.Equal(t, expected, f.thread.AnswerQuery(&pb.Query{Frame: 1, Root: &pb.Query_Expression{Expression: "path"}}).Variable.Value, expression)
		})
	}
}

func TestComprehensionVariableIsVisibleBetweenIterations(t *testing.T) {
	for _, expression := range []string{
		`[None for index in range(50000) if len(str([index])) == 0]`,
		`[index for index in range(50000)]`,
		`{0: index for index in range(50000)}`,
		`[None for index, _ in PAIRS if index < 0]`,
	} {
		f := newFixture(t, "PAIRS = enumerate(range(50000))\ndef main():\n    index = 'outer'\n    objects = "+expression+"\n")
		var values []string
		f.onYield = func() { values = append(values, f.evaluateExpression("index")) }
		f.program.SetStopRequested(true)
		f.runToResult()
		require.Greater(t, len(values), 20, expression)
		// The first two stops precede the two statements.
		for _, value := range values[2:] {
			require.Regexp(t, `^\d+$`, value, expression)
		}
	}
}

func TestComprehensionVariableIsHiddenIfFirstOperandIsNotIterable(t *testing.T) {
	for _, expression := range []string{`[path for path in path]`, `{path: 1 for path in path}`, `[path for path, _ in path]`} {
		f := newFixture(t, "def main():\n    for path in [[(1, 2)], 'lib']:\n        objects = "+expression+"\n")
		exit := f.runWithInspection(func(Trap) { require.Equal(t, `"lib"`, f.evaluateExpression("path"), expression) })
		require.Contains(t, exit.Error, "string value is not iterable", expression)
	}
}
