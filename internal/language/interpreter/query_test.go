package interpreter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func newInspectionFixture(t *testing.T) *fixture {
	return newFixture(t, `
load("lib.star", "double", "unused")
shared = [1]
def collect(items):
    result = {"items": []}
    for item in items:
        result["items"].append(item)
    result["items"] += [0]
    return result
def assign(target, key): target[key] = 9
def extend(target): target += [9]
def spin():
    while True: pass
def main():
    items = [double(x) for x in range(3)]
    table = {"key": struct(source = get_source("a"), members = set([5, 6]))}
    cycle = []
    cycle.append(struct(parent = cycle))
    add = items.append
    long = list(range(100000))
    breakpoint()
    later = 1
    items.append(7)
    table["key"].members.discard(0)
    table["new"] = table.pop("key").members
    return items, table`, "lib.star", "def double(x): return 2 * x\nunused = 8")
}

func newExpressionQuery(expression string, path ...uint32) *pb.Query {
	return &pb.Query{Root: &pb.Query_Expression{Expression: expression}, Path: path}
}

func TestQueryListsScopesAndPages(t *testing.T) {
	f := newInspectionFixture(t)
	f.runWithInspection(func(Trap) {
		locals := f.listLocals(0)
		require.Len(t, locals, 5)
		require.Equal(t, "items=[0, 2, 4]", locals[0])
		require.Equal(t, "cycle=[struct(parent = [...])]", locals[2])
		require.Less(t, len(locals[4]), 2000)
		require.Equal(t, locals, f.listLocals(0))
		require.Subset(t, f.listChildren(&pb.Query{Root: &pb.Query_Globals{Globals: true}}), []string{"shared=[1]", "unused=8"})

		page := &pb.Query{Root: &pb.Query_Locals{Locals: true}, Path: []uint32{4}, Start: 99998, Count: 5}
		require.Equal(t, []string{"[99998]=99998", "[99999]=99999"}, f.listChildren(page))
		require.EqualValues(t, 100000, f.thread.AnswerQuery(page).Variable.ChildCount)
		require.Equal(t, []string{"[0]=5", "[1]=6"}, f.listChildren(newExpressionQuery("table", 0, 0)))
		require.Equal(t, `table["key"].source.kind`, f.thread.AnswerQuery(newExpressionQuery("table", 0, 1, 2)).Variable.Expression)
		require.Equal(t, "(items + items)[3]", f.thread.AnswerQuery(newExpressionQuery("items + items", 3)).Variable.Expression)
		require.Equal(t, "cycle[0].parent[0]", f.thread.AnswerQuery(newExpressionQuery("cycle", 0, 0, 0)).Variable.Expression)
		require.Contains(t, f.thread.AnswerQuery(newExpressionQuery("items", 3)).Error, "index 3 is out of range")
		require.Contains(t, f.thread.AnswerQuery(&pb.Query{Frame: 1}).Error, "frame 1 is out of range")

		artifacts := f.listChildren(&pb.Query{Root: &pb.Query_Artifacts{Artifacts: true}})
		require.Len(t, artifacts, 1)
		require.Contains(t, artifacts[0], "ca978112ca1b in table=Artifact(")
	})
}

func TestEvaluationCannotChangeTheThread(t *testing.T) {
	f := newInspectionFixture(t)
	exit := f.runWithInspection(func(Trap) {
		for expression, expected := range map[string]string{
			"collect(items)":                         `{"items": [0, 2, 4, 0]}`,
			" double(unused) ":                       "16",
			"[x + len(items) for x in shared]":       "[4]",
			"get_current_thread(), math.pow(2, 3)":   "(Thread(1), 8.0)",
			"1 if items else later":                  "1",
			"[c for (a, b), c in [([1, 2], items)]]": "[[0, 2, 4]]",
			"[a for (a,) in [table['key'].members]]": "error: too many values to unpack (got 2, want 1)",
			"later":                                  "error: local variable later referenced before assignment",
			"x":                                      "error: undefined: x",
			"shared.append(1)":                       "error: append: cannot append to frozen list",
			"[a for a, b in [items]]":                "error: too many values to unpack (got 3, want 2)",
			"spin()":                                 "error: the expression exceeds the limit of 5000000 steps",
		} {
			require.Equal(t, expected, f.evaluateExpression(expression))
		}
		for _, expression := range []string{
			"items.append(1)", "add(1)", "getattr(items, 'clear')()", "items.pop()", "items.insert(0, 1)", "items.remove(0)",
			"extend(items)", "assign(items, 0)", "assign(table, 'a')", "table.update(a = 1)", "table.setdefault('a')", "table.popitem()",
			"table['key'].members.add(1)", "table['key'].members.discard(5)", "sorted([1], key = add)", "cycle[0].parent.clear()",
		} {
			require.Contains(t, f.evaluateExpression(expression), "cannot mutate", expression)
		}
		for _, expression := range []string{"print(1)", "receive_message()", "breakpoint()", "main()", "items = 1"} {
			require.Contains(t, f.evaluateExpression(expression), "cannot change the build", expression)
		}
	})
	result, err := FormatValue(exit.Value, nil)
	require.NoError(t, err)
	require.Equal(t, `([0, 2, 4, 7], {"new": set([5, 6])})`, result, exit.Error)
	require.Empty(t, f.requests)
}

func TestCompletions(t *testing.T) {
	f := newInspectionFixture(t)
	f.runWithInspection(func(Trap) {
		for text, expected := range map[string][]string{
			"len(it":                {"items"},
			"1 + un":                {"unused"},
			"spawn":                 {"spawn_thread"},
			"items.ex":              {"extend"},
			`table["key"].`:         {"members", "source"},
			`table["key"].source.d`: {"digest"},
			"missing.":              nil,
			"collect(items).it":     nil,
		} {
			var names []string
			for _, child := range f.thread.AnswerQuery(&pb.Query{Root: &pb.Query_Complete{Complete: text}, Count: 100}).Children {
				names = append(names, child.Name)
			}
			require.Equal(t, expected, names, text)
		}
	})
}

func TestArtifactsInVariablesOfOneNameHaveDistinctNames(t *testing.T) {
	f := newFixture(t, `
def link(source):
    breakpoint()
def main():
    source = get_source("a")
    link(get_source("lib.star"))`, "lib.star", "")
	f.runWithInspection(func(Trap) {
		artifacts := f.listChildren(&pb.Query{Root: &pb.Query_Artifacts{Artifacts: true}})
		require.Regexp(t, `^source=Artifact\(.*\nsource \(frame 1\)=Artifact\(`, strings.Join(artifacts, "\n"))
	})
}
