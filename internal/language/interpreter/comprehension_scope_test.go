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
