package ninja

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseFiles(files map[string]string) (*Graph, error) {
	return ParseManifest("build.ninja", func(path string) (string, error) {
		if text, found := files[path]; found {
			return text, nil
		}
		return "", &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	})
}

const exampleManifest = `# comment
flags = -O1
rule cc
  # comment
  command = cc $flags ${extra.flags} $in $
      -o $out $$HOME
  depfile = $out.d

build ./out/a$ b.o | a.gcno: cc src/../a$:.c $name | a.h || gen |@ check
  flags = $flags -g
  name = é.c
include same.ninja
subninja child.ninja
flags = -O2
build b.o: cc b.c
`

func TestManifestHasNinjaScopesAndEscapes(t *testing.T) {
	for _, text := range []string{exampleManifest, "\ufeff" + strings.ReplaceAll(exampleManifest, "\n", "\r\n")} {
		graph, err := parseFiles(map[string]string{
			"build.ninja": text,
			"same.ninja":  "extra.flags = -Wall\n",
			"child.ninja": "flags = -O3\nbuild c.o: cc c.c\nrule cc\n  command = other $in_newline\nbuild d.o: cc d.c e.c\n",
		})
		require.NoError(t, err)
		var commands []string
		for _, edge := range graph.Edges {
			commands = append(commands, edge.GetVariable("command"))
		}
		require.Equal(t, []string{
			"cc -O1 -g -Wall 'a:.c' 'é.c' -o 'out/a b.o' $HOME", "cc -O3 -Wall c.c -o c.o $HOME", "other d.c\ne.c", "cc -O2 -Wall b.c -o b.o $HOME",
		}, commands)
		edge := graph.Edges[0]
		require.Equal(t, "out/a b.o.d", edge.GetPathVariable("depfile"))
		require.Equal(t, []Position{{"build.ninja", 9, 11}, {"build.ninja", 3, 7}}, []Position{edge.Position, edge.Rule.Position})
		require.Equal(t, [][]string{{"out/a b.o", "a.gcno"}, {"a.h"}, {"gen"}, {"check"}},
			[][]string{ListPaths(edge.Outputs), ListPaths(edge.ImplicitInputs), ListPaths(edge.OrderOnlyInputs), ListPaths(edge.Validations)})
		targets, err := graph.ResolveTargets([]string{"./b.c^", "c.o"}, nil)
		require.NoError(t, err)
		require.Equal(t, []string{"b.o", "c.o"}, ListPaths(targets))
	}
}

func TestInvalidManifestNamesItsLine(t *testing.T) {
	const rule = "rule r\n  command = x\n"
	for text, expected := range map[string]string{
		"\nbuild a: nothing\n":                  `:2: unknown build rule "nothing"`,
		rule + "build a r\n":                    ":3: expected ':', got the end of the line",
		rule + "build a: r\nbuild $\n ./a: r\n": ":4: multiple rules generate a; the first is at build.ninja:3",
		rule + "build a: r\n  pool = p\n":       `:3: unknown pool "p"`,
		rule + "build a: r\n  deps = other\n":   ":3: deps = other is not supported",
		rule + "build a: r\n  dyndep = d\n":     ":3: the dyndep file d is not an input",
		rule + "build $empty: r\n":              `:3: the path "$empty" is empty`,
		rule + "  color = red\n":                `:3: unexpected variable "color"`,
		rule + rule:                             `:3: duplicate rule "r"`,
		rule + "\tdescription = x\n":            ":3: expected a statement, got a tab",
		rule + "  rspfile = x\n":                `:1: rule "r" needs both rspfile and rspfile_content`,
		"rule r\n  command = $depfile\n  depfile = $command\nbuild a: r\n": `:4: cycle in the variables of rule "r"`,
		"a = b $\n $(c)\n":                `:2: bad $-escape "$("`,
		"a = b":                           ":1: expected the end of the line, got the end of the file",
		"pool p\n  depth = -1\n":          `:2: the pool depth is "-1"`,
		"# c\rbuild o: phony\r":           ":1: a line ends with CR",
		"default a\n":                     `:1: unknown target "a"`,
		"include build.ninja\n":           ":1: inclusion cycle: build.ninja -> build.ninja",
		"subninja other.ninja\n":          ":1: open other.ninja: file does not exist",
		"ninja_required_version = 1.99\n": ":1: ninja_required_version 1.99 is not supported",
	} {
		_, err := parseFiles(map[string]string{"build.ninja": text})
		require.ErrorContains(t, err, "build.ninja"+expected, text)
	}
}

func TestDepfileHasEscapesOfGCC(t *testing.T) {
	depfile, err := ParseDepfile("a.d", "# env-dep:X=y\na.o b.o : a\\ b.c \\\r\n c\\#.h d$$.h e\\f.h\n\nc\\#.h:\nother: g.h")
	require.NoError(t, err)
	require.Equal(t, &Depfile{Outputs: []string{"a.o", "b.o", "other"}, Inputs: []string{"a b.c", "c#.h", "d$.h", `e\f.h`, "g.h"}}, depfile)
	_, err = ParseDepfile("a.d", "a b\nc d\n")
	require.ErrorContains(t, err, "a.d:2: expected ':'")
}

func TestDyndepFileMustMatchItsEdges(t *testing.T) {
	const header = "ninja_dyndep_version = 1\n"
	edgeOutputs := [][]string{{"a.o"}, {"b.o", "b.lst"}}
	dyndeps, err := ParseDyndeps("x.dd", header+"build b.lst: dyndep | a.mod\nbuild a.o | a.mod: dyndep\n  restat = 1\n", edgeOutputs)
	require.NoError(t, err)
	require.True(t, dyndeps[0].Restat)
	require.Equal(t, [][]string{{"a.mod"}, {"a.mod"}}, [][]string{dyndeps[0].ImplicitOutputs, dyndeps[1].ImplicitInputs})
	for text, expected := range map[string]string{
		header + "build a.o: dyndep\n": "x.dd: the dyndep file has no statement for b.o",
		header + "build c.o: dyndep\n": "x.dd:2: no edge with this dyndep file has the output c.o",
		"ninja_dyndep_version = 2\n":   "x.dd:1: ninja_dyndep_version 2 is not supported",
	} {
		_, err := ParseDyndeps("x.dd", text, edgeOutputs)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add(exampleManifest)
	f.Add("rule r\n  command = $in $\n $out\nbuild a: r b\n")
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParseDepfile("a.d", text)
		_, _ = ParseDyndeps("a.dd", "ninja_dyndep_version = 1\n"+text, [][]string{{"a"}})
		graph, err := parseFiles(map[string]string{"build.ninja": text})
		if err != nil {
			require.Regexp(t, `^build\.ninja:\d+: `, err.Error())
			return
		}
		for _, edge := range graph.Edges {
			require.Same(t, edge, graph.FindNode(edge.GetName()).Producer)
			edge.GetVariable("command")
		}
	})
}
