package breakpoints_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// valueScript prints the index of the location and the values of the variables at each hit, with "?" for one that is unavailable.
// The variables are those of the generated function, also where GDB takes the address for that of an inlined call.
const valueScript = `
import gdb
gdb.execute("set debug-file-directory /nonexistent")
gdb.execute("handle SIGUSR1 nostop noprint pass")
def read_variable(name):
    frame = gdb.newest_frame()
    while not frame.name().startswith("function"):
        frame = frame.older()
    try:
        return str(int(frame.read_var(name)))
    except (gdb.error, ValueError):
        return "?"
class Logpoint(gdb.Breakpoint):
    def stop(self):
        print("STOP", self.number - 1, *map(read_variable, ["argument", "local", "checksum"]))
for location in ["%s"]:
    Logpoint(location)
gdb.execute("run")
`

func TestHitsAndValuesInOptimizedCodeEqualThoseOfGDB(t *testing.T) {
	t.Parallel()
	forEachProgram(t, []string{"g++ -g -Og", "g++ -g -O2", "g++ -gdwarf-4 -O1", "clang++ -gdwarf-4 -O2", "g++ -g -O2 -gsplit-dwarf", "g++ -gdwarf-4 -O2 -gsplit-dwarf"}, compareValues)
}

func compareValues(t *testing.T, program string, g *programGenerator) {
	const message = "{argument} {local} {checksum}"
	breakpoints, locations := []*pb.Breakpoint{{Function: "function3", LogMessage: message}}, []string{"function3"}
	for _, line := range g.statementLines {
		// Both debuggers can also hit at repetitions of a loop, at different ones, and GDB at those of a string instruction.
		if text := g.lines[line-1]; !strings.HasPrefix(text, "for ") && !strings.Contains(text, "values[300]") {
			breakpoints, locations = append(breakpoints, &pb.Breakpoint{File: "generated.cc", Line: uint32(line), LogMessage: message}), append(locations, fmt.Sprint("generated.cc:", line))
		}
	}
	expected := make([][]string, len(locations))
	for _, stop := range runGDB(t, program, fmt.Sprintf(valueScript, strings.Join(locations, `", "`))) {
		var index int
		_, err := fmt.Sscan(stop, &index)
		require.NoError(t, err)
		expected[index] = append(expected[index], strings.SplitN(stop, " ", 2)[1])
	}
	for index, hits := range newFixture(t, command.FreezerSignal).collectHits([]string{program}, breakpoints...) {
		var values []string
		for _, text := range listMessages(hits, index) {
			values = append(values, regexp.MustCompile(`<[^>]*>`).ReplaceAllString(text, "?"))
		}
		// GDB stops only in the first copy of a statement. With further hits, each pass of the program without optimization must have one.
		if len(values) > len(expected[index]) && isSubsequence(expected[index], values) {
			passes := listUnoptimizedMessages(t, g, breakpoints[index])
			assert.True(t, slices.EqualFunc(passes, values, hasEqualKnownFields), "%s has %q, expected %q, in\n%s", locations[index], values, passes, numberLines(g.lines))
			continue
		}
		assert.Equal(t, expected[index], values, "%s in\n%s", locations[index], numberLines(g.lines))
	}
	require.Len(t, expected[0], 50)
}

func isSubsequence(part, whole []string) bool {
	for _, element := range whole {
		if len(part) > 0 && part[0] == element {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// hasEqualKnownFields compares two messages, except for the fields of actual that are "?".
func hasEqualKnownFields(expected, actual string) bool {
	return slices.EqualFunc(strings.Fields(expected), strings.Fields(actual), func(expected, actual string) bool { return actual == expected || actual == "?" })
}

// listUnoptimizedMessages returns the messages of logpoint in the program of g without optimization.
func listUnoptimizedMessages(t *testing.T, g *programGenerator, logpoint *pb.Breakpoint) []string {
	path := filepath.Join(t.TempDir(), "generated.cc")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(g.lines, "\n")+"\n"), 0o644))
	return listMessages(newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, "g++ -g "+path)}, logpoint)[0], 0)
}

// listMessages returns the message of logpoint breakpointID in each of hits.
func listMessages(hits []*pb.Hit, breakpointID int) (texts []string) {
	for _, hit := range hits {
		for _, message := range hit.Native.Messages {
			if int(message.BreakpointId) == breakpointID {
				texts = append(texts, message.Text)
			}
		}
	}
	return texts
}

func TestOverwrittenParameterHasItsValueOrNone(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"gcc -g -O2", "gcc -gdwarf-4 -O2"} {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			leaf, ping := findMarker(t, "parameters.c", "leaf"), findMarker(t, "parameters.c", "ping")
			leaf.LogMessage, ping.LogMessage = "{depth}", "{round}"
			hits := newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, compiler+" parameters.c")},
				leaf, ping, &pb.Breakpoint{Function: "increment", LogMessage: "{count}"})
			assert.Equal(t, slices.Repeat([]string{"<error: round is optimized out here>"}, 2), listMessages(hits[1], 1))
			assert.Equal(t, []string{"11", "12", "13", "7"}, listMessages(hits[0], 0))
			assert.Equal(t, []string{"5"}, listMessages(hits[2], 2))
		})
	}
}

// GCC gives a lambda no position in the source.
func TestLineOfAnOptimizedLambdaBelongsToIt(t *testing.T) {
	t.Parallel()
	separate, inlined := findMarker(t, "lambdas.cc", "separate"), findMarker(t, "lambdas.cc", "inlined")
	separate.LogMessage, inlined.LogMessage = "{value}", "{doubled}"
	hits := newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, "g++ -g -O1 lambdas.cc")}, separate, inlined)
	require.Equal(t, [][]string{{"5"}, {"2"}}, [][]string{listMessages(hits[0], 0), listMessages(hits[1], 1)})
	require.Equal(t, []int{1, 2}, []int{len(hits[0][0].Native.Frames), len(hits[1][0].Native.Frames)})
}

// The last copy of the unrolled statement has no instruction, so its mark is at the head of the next loop.
func TestCopyAtTheHeadOfTheNextLoopRepeatsNoHit(t *testing.T) {
	t.Parallel()
	hitCount := len(listLoggedMessages(t, compileProgram(t, "g++ -g -Os adjacent_loops.cc"), "adjacent_loops.cc", "five passes", "pass"))
	assert.Positive(t, hitCount)
	assert.LessOrEqual(t, hitCount, 5)
}

// A pass through a copy goes on to the join, where the first mark of the line is.
func TestCopyBeforeAJoinWithTheFirstMarkRepeatsNoHit(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"gcc -g", "gcc -g -O2", "gcc -g -O3"} {
		program := compileProgram(t, compiler+" nested_branches.c")
		for marker, passCount := range map[string]int{"two passes": 2, "loop head": 2, "repeated mark": 21} {
			hitCount := len(listLoggedMessages(t, program, "nested_branches.c", marker, "pass"))
			assert.True(t, hitCount == passCount || compiler != "gcc -g" && 0 < hitCount && hitCount < passCount, "%d hits of %q with %s", hitCount, marker, compiler)
		}
	}
}

func TestMarkOfAnInlinedHelperRepeatsNoHit(t *testing.T) {
	t.Parallel()
	assert.Len(t, listLoggedMessages(t, compileProgram(t, "gcc -g -O1 helpers.c"), "helpers.c", "macro", "pass"), 1)
}

// GCC gives each branch its own copy of the statements after them.
func TestLineHitsOnceInEachCopyOfItsStatement(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"gcc -g", "gcc -g -O2", "gcc -g -O3 -fcf-protection", "gcc -g -O2 -flto"} {
		program := compileProgram(t, compiler+" copies.c")
		for marker, expected := range map[string][]string{
			"copied": {"0", "1", "2", "3"}, "macro": {"0", "1", "2", "3"}, "unrolled": {"0", "1", "2"}, "loop": {"2"}, "split": {"2"},
		} {
			assert.Equal(t, expected, listLoggedMessages(t, program, "copies.c", marker, "{pass}"), "%s with %s", marker, compiler)
		}
	}
}
