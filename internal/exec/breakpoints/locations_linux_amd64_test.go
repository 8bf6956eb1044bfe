package breakpoints_test

import (
	"cmp"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

var compilers = []string{
	"g++ -g", "g++ -g -O2", "g++ -gdwarf-4 -O2 -static", "g++ -g -gsplit-dwarf -no-pie", "g++ -gdwarf-4 -gsplit-dwarf", "clang++ -g", "clang++ -g -O2",
}

func runForCompilers(t *testing.T, test func(t *testing.T, f *fixture, program string)) {
	t.Parallel()
	for _, compiler := range compilers {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, command.FreezerSignal), compileProgram(t, compiler+" calls.cc"))
		})
	}
}

// listGDBStops returns the line of each stop of GDB at breakpoint.
func listGDBStops(t *testing.T, program string, breakpoint *pb.Breakpoint) (lines []string) {
	location := cmp.Or(breakpoint.Function, fmt.Sprint("calls.cc:", breakpoint.Line))
	arguments := slices.Concat([]string{"-nx", "-batch", program, "-ex", "set auto-solib-add off", "-ex", "break " + location, "-ex", "run"}, slices.Repeat([]string{"-ex", "continue"}, 20))
	output, _ := exec.Command("gdb", arguments...).Output() // The last commands fail.
	require.Contains(t, string(output), "exited normally")
	for _, match := range regexp.MustCompile(`(?m)^Breakpoint [\d.]+, .*:(\d+)$`).FindAllStringSubmatch(string(output), -1) {
		lines = append(lines, match[1])
	}
	return lines
}

func TestLocationsHitOnceForEachPass(t *testing.T) {
	runForCompilers(t, func(t *testing.T, f *fixture, program string) {
		findLine := func(marker string) *pb.Breakpoint { return findMarker(t, "calls.cc", marker) }
		_, gdbErr := exec.LookPath("gdb")
		for _, test := range []struct {
			breakpoint *pb.Breakpoint
			hitCount   int
			// marker is the expected line, and frameCount the expected number of frames.
			marker     string
			frameCount int
		}{
			{findLine("method"), 6, "method", 1}, {findLine("template"), 12, "template", 1}, {findLine("inlined"), 7, "inlined", 2},
			{findLine("call"), 6, "call", 1}, {findLine("blank"), 6, "call", 1}, {findLine("loop"), 1, "loop", 1},
			{&pb.Breakpoint{Function: "Box::measure"}, 6, "method", 1}, {&pb.Breakpoint{Function: "add"}, 12, "template", 1},
			{&pb.Breakpoint{Function: "record"}, 7, "inlined", 2},
		} {
			var lines []string
			for _, hit := range f.collectHits([]string{program}, test.breakpoint)[0] {
				require.Len(t, hit.Native.Frames, test.frameCount, test.breakpoint)
				lines = append(lines, fmt.Sprint(hit.Native.Frames[0].Line))
			}
			assert.Equal(t, slices.Repeat([]string{fmt.Sprint(findLine(test.marker).Line)}, test.hitCount), lines, test.breakpoint)
			if gdbErr == nil && strings.HasSuffix(t.Name(), "/g++_-g") {
				assert.Equal(t, listGDBStops(t, program, test.breakpoint), lines, test.breakpoint)
			}
		}
		hits := f.collectHits([]string{program}, &pb.Breakpoint{File: "calls.cc", Line: 3}, &pb.Breakpoint{File: "alls.cc", Line: findLine("call").Line}, &pb.Breakpoint{Function: "Base::measure"})
		require.Empty(t, slices.Concat(hits...))
		f.waitForProblem("program has code from calls.cc, but none at line 3")
	})
}

func TestConditionsFollowC(t *testing.T) {
	runForCompilers(t, func(t *testing.T, f *fixture, program string) {
		breakpoint := findMarker(t, "calls.cc", "method")
		for condition, expectedCount := range map[string]int{
			"row": 3, "row == 1 && column > 0": 2, "!row || column == 2": 4, "column - 1 < 0": 2, "column - 1u < 0": 0, "row & 2 == 2": 3, "-7 / 2 + (1 << column) > 0": 2,
			"scale >= 1.5": 3, "total > 0": 5, "sides[row][column] % 2 == 0": 3, "this->next->id == 7 && !next->next": 6,
			"label[column] == 'x'": 2, "color == shapes::red": 0, "color == green": 6, "&sides[row][column] - sides[0] == 4": 1, "next->next && next->next->id": 0,
		} {
			breakpoint.Condition = condition
			hits := f.collectHits([]string{program}, breakpoint)[0]
			if assert.Equal(t, expectedCount, len(hits), condition); len(hits) > 0 {
				assert.Empty(t, hits[0].Text, condition)
			}
		}
		for condition, expected := range map[string]string{
			"missing": "no variable missing", "next->next->id": "cannot read address 0x0", "1 / row": "division by zero", "*next": "neither a pointer nor a number",
		} {
			breakpoint.Condition = condition
			assert.Contains(t, f.collectHits([]string{program}, breakpoint)[0][0].Text, expected)
		}
	})
}

func TestRustLocations(t *testing.T) {
	t.Parallel()
	program, conditional := compileProgram(t, "rustc -g calls.rs"), findMarker(t, "calls.rs", "method")
	conditional.Condition = "self.total == 1"
	hits := newFixture(t, command.FreezerSignal).collectHits([]string{program}, &pb.Breakpoint{Function: "Counter::add"}, findMarker(t, "calls.rs", "method"), conditional)
	require.Equal(t, []int{4, 4, 1}, []int{len(hits[0]), len(hits[1]), len(hits[2])}, hits[2])
}

func TestFunctionWithoutDebugInformation(t *testing.T) {
	t.Parallel()
	hits := newFixture(t, command.FreezerSignal).collectHits([]string{compileProgram(t, "g++ calls.cc")}, &pb.Breakpoint{Function: "measure"}, &pb.Breakpoint{Function: "printf"})
	require.Equal(t, []int{6, 1}, []int{len(hits[0]), len(hits[1])})
}
