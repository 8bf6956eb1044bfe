package guard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"
)

type idleObserver struct{}

func (idleObserver) ReachSite(int) error { return nil }
func (idleObserver) PollThread() error   { return nil }

// executeSource runs a module and returns the repr of what its function main returns.
func executeSource(text string, m *Meter) (string, error) {
	file, err := (&syntax.FileOptions{Set: true, While: true, Recursion: true}).Parse("test.star", text, 0)
	if err != nil {
		return "", err
	}
	thread, predeclared := new(starlark.Thread), starlark.StringDict{"json": json.Module}
	if m != nil {
		thread, predeclared, m.OperationPermits = &m.Thread, NewBuiltins(), NewOperationPermits()
		predeclared[MeterName] = m
		RewriteFile(file, RewriteOptions{HasLoopHooks: true, HasIndexHooks: true})
	}
	predeclared["struct"] = starlark.NewBuiltin("struct", starlarkstruct.Make)
	predeclared["measure"] = starlark.NewBuiltin("measure", func(*starlark.Thread, *starlark.Builtin, starlark.Tuple, []starlark.Tuple) (starlark.Value, error) {
		size, err := m.measureReachable()
		return starlark.MakeInt(size >> 20), err
	})
	program, err := starlark.FileProgram(file, predeclared.Has)
	if err != nil {
		return "", err
	}
	globals, err := program.Init(thread, predeclared)
	if err != nil {
		return "", err
	}
	result, err := starlark.Call(thread, globals["main"], nil, nil)
	if err != nil {
		return "", err
	}
	return result.String(), nil
}

func requireSameBehavior(t *testing.T, text string) {
	t.Helper()
	expected, expectedErr := executeSource(text, nil)
	actual, actualErr := executeSource(text, NewMeter(idleObserver{}))
	require.Equal(t, expectedErr != nil, actualErr != nil, "%s: expected error %v, got %v", text, expectedErr, actualErr)
	require.Equal(t, expected, actual, text)
}

var operands = []string{
	"None", "2", "1 << 70", "(1 << 500 << 500 << 500)", "1.5", `"a%s"`, `"%(a)d{}"`, `b"b"`, "[2, 1]", `["b", "a"]`, "(1, 2)", "[(1, 2)]",
	`{"a": 1}`, "set([1, 3])", "range(3)", "struct(a = 1)",
}

func TestOperatorsBehaveAsWithoutHooks(t *testing.T) {
	statements := []string{"r = x[y]", "x[y] = 1", "r = {x: y}", "r = {a: y for a in [x, y, x]}", "(a, b), r = x, y", "r = [a for a, b in [x, y]]"}
	for _, operator := range strings.Fields("+ - * % | & ^ in == != < <= > >=") {
		statements = append(statements, "r = x "+operator+" y")
	}
	statements = append(statements, "r = 1 if x not in y else 0", "x += y", "x *= y", "x %= y", "x |= y", "x -= y", "x &= y", "x ^= y", "x += x", "r = [x]; r[0] += y")
	for _, statement := range statements {
		for _, left := range operands {
			for _, right := range operands {
				requireSameBehavior(t, fmt.Sprintf("def main():\n  x, y, r = %s, %s, 0\n  alias = x\n  %s\n  return x, alias, r", left, right, statement))
			}
		}
	}
}

func TestMethodsAndBuiltinsBehaveAsWithoutHooks(t *testing.T) {
	callees := strings.Fields("all any bytes dict enumerate int list max min repr reversed set sorted str tuple zip json.encode json.encode_indent json.decode json.indent")
	for _, receiver := range []starlark.HasAttrs{starlark.String(""), new(starlark.List), new(starlark.Dict), new(starlark.Set)} {
		literal := map[string]string{"string": `"a {} b"`, "list": "[2, (1, 2)]", "dict": `{"a": 2}`, "set": "set([1, 2])"}[receiver.Type()]
		for _, name := range receiver.AttrNames() {
			callees = append(callees, literal+"."+name)
		}
	}
	for _, callee := range callees {
		receiver, name, isMethod := strings.Cut(callee, ".")
		if isMethod {
			callee = "x." + name
		} else {
			receiver = "None"
		}
		for _, arguments := range append([]string{"", "x", `"a", "bb"`, "0, 5", "[1], [2]", "range(2000)", `"[1, {}]"`, `"é".codepoints()`}, operands...) {
			if arguments == "x" && receiver == "json" || arguments == "" && binarySetMethods[name] {
				continue // The interpreter without hooks cannot run these.
			}
			requireSameBehavior(t, fmt.Sprintf("def main():\n  x = %s\n  return %s(%s), x", receiver, callee, arguments))
		}
	}
}

func TestExpressionsBehaveAsWithoutHooks(t *testing.T) {
	for _, expression := range []string{
		"sorted([(i * 7 % 10, i) for i in range(100)], key = lambda p: p[0])",
		"sorted([(i * 7 % 10, i) for i in range(100)], key = lambda p: p[0], reverse = True)",
		"max([1, -3, 2], key = abs), min(1, -3, 2, key = lambda x: x * x)",
		"{k + k: [k * n for n in range(3) if n] for k in 'ab'.elems()}",
		"{str({j: k for j in range(k)}): (lambda: {n: k for n in [1]})() for k in [2, 0, 2]}",
		"(lambda a, b = [1] + [2], *c, **d: (a + b, c, d))([0], *[[3], 4], **{'e': 5})",
		"'abcdef'[1 + 1:-1][::-1], struct(index = 3).index, type([].append), str([].append)",
	} {
		text := "top = " + expression + "\ndef main(): return top, " + expression
		_, err := executeSource(text, nil)
		require.NoError(t, err)
		requireSameBehavior(t, text)
	}
}

func TestLongOperationsBehaveAsWithoutHooks(t *testing.T) {
	for _, expression := range []string{
		"text + text[1:]", "3 * text", "text * 1", "text * 0", "text + elements", "text * text", "text.upper()", "hash(text)",
		"repr(text)", "repr(bytes(text))", "repr([text[1:] + text[:2]])", "text in [text[1:], text[:-1] + 'a', text]",
		"elements + elements[1:]", "tuple(elements) * 3", "elements + tuple(elements)", "elements < elements + [0]",
		"text[::-1]", "bytes(text)[-2:3:-1]", "text[5:2]", "text[::0]", "elements[1:]", "(elements * 3)[2:-1:3]", "tuple(elements * 2)[-2::-2]",
		"elements.extend(elements), elements.append(7), elements", "[elements.append(7) for _ in elements]",
		"json.decode(json.encode(elements))", "json.decode(text, 7)", "json.decode(text)",
	} {
		requireSameBehavior(t, "text, elements = 'é€\\\"𝄞a' * 200001, [1, 'b', None] * 50001\ndef main(): return "+expression)
	}
}

func TestInsertionsThatRehashBehaveAsWithoutHooks(t *testing.T) {
	for _, statement := range []string{
		"d[-1] = 1", "d[0] += 1", "d[-1] += 1", "d[[]] = 1", "for k in d: d[-1] = 1", "r = d.setdefault(-1, 2)",
		"d.update([(0, 1), (-1, 1)], a = 2)", "d.update([(-1, 1), 2])", "d |= {-1: 1}", "r = dict(d.items() + [(-1, 1)])",
		"s.add(-1)", "s.add([])", "s.update([-1], 'ab'.codepoints())", "r = set(list(s) + [[]])", "r = s.union(range(-5, 5))",
		"r = s.difference([1]), s.intersection(range(5, 60000)), s.issubset(range(60000)), s.symmetric_difference([1, -1])",
	} {
		requireSameBehavior(t, fmt.Sprintf(
			"full = {k: 0 for k in range(%d)}\ndef main():\n  d, s, r = dict(full), set(full), {k: 0 for k in range(len(full) + 1)}\n  %s\n  return d, s, r",
			firstLongRehashLength, statement))
	}
}

func TestAuditCountsSharedAndUnfinishedValues(t *testing.T) {
	result, err := executeSource(`
def main():
  text = "a" * (1 << 20)
  shared = [text, (text, text[10:])] * 100
  shared.append(shared)
  before = measure()
  during = [(text + str(i), measure()) [1:] if i == 3 else text + str(i) for i in range(4)][3][0]
  return before, during, measure()`, NewMeter(idleObserver{}))
	require.NoError(t, err)
	require.Equal(t, "(1, 4, 1)", result)
}
