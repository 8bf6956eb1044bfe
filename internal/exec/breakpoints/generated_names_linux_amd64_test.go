package breakpoints_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

var nameSeedCount = flag.Uint64("name-seeds", 1, "the number of programs that TestGeneratedNamesHaveTheValuesOfTheProgram generates")

// reusedNames are global variables, which other scopes declare again.
var reusedNames = []string{"alpha", "beta", "gamma", "delta"}

// nameGenerator writes a C++ file that prints each name in each of its scopes. No two declarations have the same value.
type nameGenerator struct {
	random *rand.Rand
	file   string
	lines  []string
	// externalDefinitions belong in another file.
	externalDefinitions []string
	logpoints           []*pb.Breakpoint
	lastValue           int
}

// addLine replaces # with a new value.
func (g *nameGenerator) addLine(format string, arguments ...any) {
	g.lastValue++
	g.lines = append(g.lines, strings.ReplaceAll(fmt.Sprintf(format, arguments...), "#", fmt.Sprint(g.lastValue)))
}

// addDeclarations declares some of names in one of forms each, and returns the others.
func (g *nameGenerator) addDeclarations(names []string, forms ...string) (undeclared []string) {
	for _, name := range names {
		if g.random.IntN(4) > 0 {
			undeclared = append(undeclared, name)
		} else {
			g.addLine("%s", strings.ReplaceAll(forms[g.random.IntN(len(forms))], "NAME", name))
		}
	}
	return undeclared
}

func (g *nameGenerator) addProbes(names ...string) {
	for _, name := range names {
		label := fmt.Sprintf("%s:%d %s", g.file, len(g.lines)+1, name)
		g.addLine("print_value(%q, %s);", label, name)
		g.logpoints = append(g.logpoints, &pb.Breakpoint{File: g.file, Line: uint32(len(g.lines)), LogMessage: label + "={" + name + "}"})
	}
}

// addBlock may declare names. Some of its declarations follow a use of the name. GCC describes no using declaration in a template.
func (g *nameGenerator) addBlock(names []string, depth int, isTemplate bool) {
	forms := []string{"volatile int NAME = hide_value(#);", "static int NAME = #; ++NAME, --NAME;", "enum { NAME = # } volatile NAME_user = NAME;"}
	if !isTemplate {
		forms = append(forms, "using imported::NAME;")
	}
	undeclared := g.addDeclarations(names, forms...)
	g.addProbes(reusedNames...)
	if depth > 0 {
		isLambda := g.random.IntN(2) == 0
		g.addLine("%s", map[bool]string{false: "if (hide_value(1)) {", true: "[&]() __attribute__((noinline)) {"}[isLambda])
		g.addBlock(names, depth-1, isTemplate)
		g.addLine("%s", map[bool]string{false: "}", true: "}();"}[isLambda])
		g.addProbes(reusedNames...)
	}
	g.addDeclarations(undeclared, forms[0])
	g.addLine("hide_value(0);")
}

// addNamespace returns the statement that runs its function.
func (g *nameGenerator) addNamespace(name string) (call string) {
	g.addLine("namespace %s {", name)
	for _, variable := range g.addDeclarations(reusedNames, "int NAME = #;", "static int NAME = #;", "namespace { int NAME = #; }", "inline namespace version { int NAME = #; }", "using imported::NAME;") {
		if g.random.IntN(6) == 0 {
			g.addLine("extern int %s;", variable)
			g.externalDefinitions = append(g.externalDefinitions, fmt.Sprintf("namespace %s { int %s = %d; }", name, variable, g.lastValue))
		}
	}
	memberForms := []string{"int NAME = hide_value(#);", "static inline int NAME = #;", "static constexpr int NAME = #;", "enum { NAME = # } NAME_user = NAME;", "union { int NAME = hide_value(#); };"}
	g.addLine("struct Padding { long padding = 0; }; struct Base {")
	g.addDeclarations(reusedNames, memberForms...)
	g.addLine("};")
	parameter, names := "unused", reusedNames
	if g.random.IntN(2) == 0 {
		index := g.random.IntN(len(names))
		parameter, names = names[index], slices.Delete(slices.Clone(names), index, index+1)
	}
	g.addLine("struct Derived : Padding, Base {")
	g.addDeclarations(reusedNames, memberForms...)
	g.addLine("template <int %s> __attribute__((noinline)) void run() {", parameter)
	g.addBlock(names, 2, true)
	g.addLine("} };")
	g.addLine("__attribute__((noinline)) void run() {")
	g.addBlock(reusedNames, 1, false)
	g.addProbes("::alpha", "imported::beta")
	g.addLine("Derived().run<#>();")
	g.addLine("} }")
	return name + "::run();"
}

// generateNames writes the sources of a program into directory, and returns a logpoint for each line that it prints.
func generateNames(t *testing.T, directory string, seed uint64) (logpoints []*pb.Breakpoint) {
	const prototypes = "void print_value(const char *, int); int hide_value(int);"
	externals := "extern int " + strings.Join(reusedNames, ", ") + ";"
	support := []string{
		`extern "C" int printf(const char *, ...);`, "static volatile int sink;",
		`__attribute__((noinline)) void print_value(const char *label, int value) { printf("%s=%d\n", label, value); }`,
		"__attribute__((noinline)) int hide_value(int value) { sink = value; return sink; }",
	}
	for index, name := range reusedNames {
		support = append(support, fmt.Sprintf("int %s = %d; namespace imported { int %[1]s = %[3]d; }", name, index+1, index+11))
	}
	for index, name := range []string{"first", "second"} {
		g := &nameGenerator{random: rand.New(rand.NewPCG(seed, uint64(index))), file: name + ".cc", lastValue: 1000 * (index + 1)}
		g.addLine("%s %s namespace imported { %[2]s }", prototypes, externals)
		var calls string
		for namespaceIndex := range 3 {
			calls += g.addNamespace(fmt.Sprint(name, namespaceIndex))
		}
		g.addLine("void run_%s() { %s }", name, calls)
		require.NoError(t, os.WriteFile(filepath.Join(directory, g.file), []byte(strings.Join(g.lines, "\n")+"\n"), 0o644))
		support, logpoints = append(support, g.externalDefinitions...), append(logpoints, g.logpoints...)
	}
	support = append(support, "void run_first(), run_second();", "int main() { run_first(); run_second(); }\n")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "main.cc"), []byte(strings.Join(support, "\n")), 0o644))
	return logpoints
}

// A logpoint and a condition have the value that its line prints. An error is allowed only for a gap in the debug information, or where GDB lacks the value too.
func TestGeneratedNamesHaveTheValuesOfTheProgram(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{
		"g++ -g", "g++ -gdwarf-4", "g++ -g -fdebug-types-section", "g++ -g -O2 -fcf-protection", "g++ -g -O2 -flto", "g++ -g -flto", "g++ -g -O1 -gsplit-dwarf",
		"g++ -gdwarf-4 -O2 -gsplit-dwarf", "g++ -g -O1 -fdata-sections -Wl,--gc-sections", "clang++ -g", "clang++ -g -O2", "clang++ -g -O2 -gsplit-dwarf",
		"g++ -g -O2 -mavx2 -ffile-prefix-map=$PWD=.", "clang++ -g -O1 -mavx2 -fcf-protection -ffile-prefix-map=$PWD=/usr/src/example",
	} {
		for seed := range *nameSeedCount {
			t.Run(fmt.Sprint(compiler, "/", seed), func(t *testing.T) {
				t.Parallel()
				compareNames(t, compiler, seed)
			})
		}
	}
}

func compareNames(t *testing.T, compiler string, seed uint64) {
	if _, err := exec.LookPath(strings.Fields(compiler)[0]); err != nil {
		t.Skip(err)
	}
	if strings.Contains(compiler, "avx2") && !cpu.X86.HasAVX2 {
		t.Skip("the processor lacks AVX2")
	}
	directory := t.TempDir()
	logpoints := generateNames(t, directory, seed)
	run := exec.Command("sh", "-c", "$0 -std=c++17 -w -c first.cc second.cc main.cc && $0 *.o -o program && ./program", strings.ReplaceAll(compiler, "$PWD", directory))
	run.Dir = directory
	output, err := run.CombinedOutput()
	require.NoError(t, err, string(output))
	printed := strings.Split(string(output), "\n")
	valueCount, isOptimized := 0, strings.Contains(compiler, "-O")
	// conditions has a true and a false one for each logpoint with a value.
	var conditions []*pb.Breakpoint
	var unavailableLabels []string
	f, argv := newFixture(t, command.FreezerSignal), []string{filepath.Join(directory, "program")}
	for index, hits := range f.collectHits(argv, logpoints...) {
		// An optimized line without a statement stands for a later one.
		messages := listMessages(slices.DeleteFunc(hits, func(hit *pb.Hit) bool { return isOptimized && hit.Native.Frames[0].Line != logpoints[index].Line }), index)
		assert.True(t, len(messages) > 0 || isOptimized, "no hit for %s", logpoints[index].LogMessage)
		for _, message := range messages {
			if !strings.Contains(message, "<error") {
				valueCount++
				assert.True(t, slices.Contains(printed, message), "the program has not printed %s", message)
				name, value, _ := strings.Cut(strings.Fields(message)[1], "=")
				for _, operator := range []string{" == ", " != "} {
					conditions = append(conditions, &pb.Breakpoint{File: logpoints[index].File, Line: logpoints[index].Line, Condition: name + operator + value})
				}
			} else if label, _, _ := strings.Cut(message, "="); isOptimized && strings.Contains(message, "optimized out") {
				unavailableLabels = append(unavailableLabels, label)
			} else if !strings.Contains(message, "may mean") {
				t.Error(message)
			}
		}
	}
	require.Greater(t, valueCount, map[bool]int{false: 2 * len(logpoints) / 3, true: len(logpoints) / 4}[isOptimized], "of %d logpoints", len(logpoints))
	for index, hits := range f.collectHits(argv, conditions...) {
		assert.Equal(t, index%2 == 0, len(hits) > 0, conditions[index])
		assert.False(t, slices.ContainsFunc(hits, func(hit *pb.Hit) bool { return hit.Text != "" }), conditions[index])
	}
	if len(unavailableLabels) > 0 {
		t.Run("GDB", func(t *testing.T) {
			skipWithoutPythonInGDB(t)
			values := runGDB(t, argv[0], fmt.Sprintf(nameScript, strings.Join(unavailableLabels, ",")))
			require.NotEmpty(t, values)
			for _, value := range values {
				assert.False(t, slices.Contains(printed, value), "the logpoint is optimized out, but GDB has %s", value)
			}
		})
	}
}

// nameScript takes labels of the form "FILE:LINE NAME", separated by commas. It prints each with its value or GDB's error.
const nameScript = `
import gdb
gdb.execute("set debuginfod enabled off")
class Logpoint(gdb.Breakpoint):
    def stop(self):
        try:
            value = int(gdb.parse_and_eval(self.label.split()[1]))
        except gdb.error as error:
            value = error
        print(f"STOP {self.label}={value}")
for label in %q.split(","):
    Logpoint(label.split()[0]).label = label
gdb.execute("run > /dev/null")
`
