//go:build linux

package native_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// shadowedNames are globals, which members, parameters and local variables hide.
var shadowedNames = []string{"alpha", "beta", "gamma"}

// localsGenerator writes a C++ file whose lines print shadowedNames. No two declarations have the same value.
type localsGenerator struct {
	random *rand.Rand
	lines  []string
	// localsByLine has the names of the local variables that are visible at each line that prints.
	localsByLine map[int][]string
}

// addDeclarations declares some of names in form, which takes a name and a value, and returns those.
func (g *localsGenerator) addDeclarations(form string, names []string) (declared []string) {
	for _, name := range names {
		if g.random.IntN(2) == 0 {
			declared, g.lines = append(declared, name), append(g.lines, fmt.Sprintf(form, name, 1000*len(g.lines)+g.random.IntN(1000)))
		}
	}
	return declared
}

func (g *localsGenerator) addBlock(visible, declarable []string, depth int) {
	visible = slices.Concat(visible, g.addDeclarations("volatile int %s = %d;", declarable))
	if depth > 0 {
		g.lines = append(g.lines, "if (sink == 0) {")
		g.addBlock(visible, shadowedNames, depth-1)
		g.lines = append(g.lines, "}")
	}
	g.lines = append(g.lines, "print_values("+strings.Join(shadowedNames, ", ")+");", "sink = 0;")
	g.localsByLine[len(g.lines)-1] = visible
}

func generateLocals(name string, seed uint64) *localsGenerator {
	g := &localsGenerator{random: rand.New(rand.NewPCG(seed, 0)), localsByLine: map[int][]string{}}
	g.lines = []string{"extern volatile int sink, " + strings.Join(shadowedNames, ", ") + ";", "void print_values(int, int, int);", "struct Class_" + name + " {"}
	g.addDeclarations("volatile int %s = %d;", shadowedNames)
	g.lines = append(g.lines, "__attribute__((noinline)) void run(volatile int alpha) {")
	g.addBlock(shadowedNames[:1], shadowedNames[1:], 1)
	g.lines = append(g.lines, "} };", fmt.Sprintf("void run_%s() { Class_%[1]s().run(%d); }\n", name, 10+seed))
	return g
}

func TestGeneratedLocalsHaveTheValuesOfTheProgram(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "g++", "clang++", "gdb")
	for index, compiler := range []string{
		"g++ -g -gsplit-dwarf", "g++ -g -O1 -fcf-protection -ffile-prefix-map=$PWD=.", "g++ -g -O2 -flto -mavx2", "clang++ -g", "clang++ -gdwarf-4 -O2 -mavx2 -gsplit-dwarf",
	} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			if strings.Contains(compiler, "avx2") && !cpu.X86.HasAVX2 {
				t.Skip("the processor lacks AVX2")
			}
			compareLocals(t, compiler, uint64(2*index))
		})
	}
}

func compareLocals(t *testing.T, compiler string, seed uint64) {
	generators := []*localsGenerator{generateLocals("first", seed), generateLocals("second", seed+1)}
	names := []string{"first.cc", "second.cc"}
	directory := writeFiles(t, map[string]string{
		names[0]: strings.Join(generators[0].lines, "\n"), names[1]: strings.Join(generators[1].lines, "\n"),
		"main.cc": `extern "C" int printf(const char *, ...);
volatile int sink, alpha = 1, beta = 2, gamma = 3;
__attribute__((noinline)) void print_values(int a, int b, int c) { printf("%d %d %d\n", a, b, c); }
void run_first(), run_second();
int main() { run_first(); run_second(); }
`,
		"build.ninja": "rule run\n  command = ./program\nbuild result: run\n",
	})
	runScript(t, directory, compiler+" -w -c *.cc && "+compiler+" *.o -o program")
	printed := strings.Split(harness.RunCommand(t, exec.Command(filepath.Join(directory, "program"))).RequireSuccess(t), "\n")

	cluster := harness.BorrowCluster(t)
	e, ctx := editor{Client: harness.StartAdapter(t), t: t}, harness.NewContext(t)
	require.NoError(t, e.BeginSession(ctx, "launch", dapclient.Object{"program": directory + "/build.ninja", "config": cluster.ConfigPath}, func() error {
		for index, g := range generators {
			var breakpoints []dap.SourceBreakpoint
			for line := range g.localsByLine {
				breakpoints = append(breakpoints, dap.SourceBreakpoint{Line: line})
			}
			e.sourcePath = names[index]
			e.replaceBreakpoints(breakpoints...)
		}
		return nil
	}))
	for _, g := range generators {
		for _, line := range slices.Sorted(maps.Keys(g.localsByLine)) {
			frame, actual := e.waitForLocals()
			expected := map[string]string{}
			delete(actual, "this")
			for index, value := range strings.Fields(printed[0]) {
				evaluated, err := e.EvaluateExpression(ctx, frame.Id, shadowedNames[index])
				require.NoError(t, err)
				require.Equal(t, value, evaluated, "%s at line %d of\n%s", shadowedNames[index], line, strings.Join(g.lines, "\n"))
				if slices.Contains(g.localsByLine[line], shadowedNames[index]) {
					expected[shadowedNames[index]] = value
				}
			}
			require.Equal(t, expected, actual, "line %d of\n%s", line, strings.Join(g.lines, "\n"))
			printed = printed[1:]
			e.continueBuild()
		}
	}
	build, err := e.WaitForEnd(ctx)
	require.NoError(t, err)
	require.Equal(t, "succeeded", build.State)
}
