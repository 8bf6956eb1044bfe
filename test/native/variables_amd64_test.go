//go:build linux

package native_test

import (
	"os"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const containerProgram = `#include <map>
#include <string>
#include <vector>
struct Point { int x, y; bool operator<(const Point &other) const { return x < other.x; } };
struct Base { virtual ~Base() {} int id = 8; };
struct Shape : Base {
  union { int tag = 9; };
  char name[5] = "line";
  Point origin{1, 2};
  std::vector<int> empty;
  std::vector<Point> points{{3, 4}};
  std::map<std::string, std::vector<int>> groups{{"even", {2, 4}}};
  std::map<Point, int> weights{{{5, 6}, 7}};
};
int parse(int depth, Shape shape) {
  return depth;
}
int main() { return parse(0, {}); }
`

// addDescendants adds the values below reference to values, by their names after prefix.
func addDescendants(e editor, values map[string]string, prefix string, reference int) {
	var body dap.VariablesResponseBody
	require.NoError(e.t, e.CallAdapter(harness.NewContext(e.t), "variables", dapclient.Object{"variablesReference": reference}, &body))
	for _, child := range body.Variables {
		if values[prefix+child.Name] = child.Value; child.VariablesReference != 0 {
			addDescendants(e, values, prefix+child.Name+" ", child.VariablesReference)
		}
	}
}

func TestEditorShowsMembersAndMapEntriesWithTheirValues(t *testing.T) {
	t.Parallel()
	directory := writeParserProject(t)
	require.NoError(t, os.WriteFile(directory+"/src/parser.cc", []byte(containerProgram), 0o644))
	e := launchParser(t, harness.BorrowCluster(t), directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: 16})
	_, frame := e.waitForHit(16, 0)
	locals, err := e.GetScope(harness.NewContext(t), frame.Id, "Locals")
	require.NoError(t, err)
	require.Equal(t, "shape", locals[1].Name)
	values := map[string]string{}
	addDescendants(e, values, "", locals[1].VariablesReference)
	require.Contains(t, values["Base"], "id = 8}")
	for name, expected := range map[string]string{
		"<anonymous union>":        "{tag = 9}",
		"name":                     `"line"`,
		"origin":                   "{x = 1, y = 2}",
		"empty":                    "std::vector of length 0, capacity 0",
		"points":                   "std::vector of length 1, capacity 1 = {{x = 3, y = 4}}",
		"points [0]":               "{x = 3, y = 4}",
		`groups ["even"]`:          "{2, 4}",
		`groups ["even"] [1]`:      "4",
		"weights [{x = 5, y = 6}]": "7",
	} {
		require.Equal(t, expected, values[name], "%s in %v", name, values)
	}
	e.continueToEnd()
}
