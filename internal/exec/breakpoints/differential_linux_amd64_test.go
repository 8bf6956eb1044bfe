package breakpoints_test

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/test/harness/knownbug"
)

// gdbScript prints each stop as describeStop does.
const gdbScript = `
import gdb
for setting in ["debug-file-directory /nonexistent", "confirm off", "debuginfod enabled off"]:
    gdb.execute("set " + setting)
gdb.execute("handle SIGUSR1 nostop noprint pass")
for location in %s:
    gdb.execute("break " + location.replace(" if ", " -force-condition if "))
for action in ["run"] + %s:
    gdb.execute(action, to_string=True)
    if not gdb.selected_inferior().pid:
        break
    frame, inlined_count = gdb.newest_frame(), 0
    line = frame.find_sal().line
    while frame.type() == gdb.INLINE_FRAME:
        frame, inlined_count = frame.older(), inlined_count + 1
    print("STOP %%s: line %%d, inlined %%d, address %%#x, checksum %%d" %% (action, line, inlined_count, frame.pc(), gdb.parse_and_eval("checksum")))
`

// hardeningFlags are those that Ubuntu and Fedora enable.
const hardeningFlags = "-fcf-protection -fstack-protector-strong -fstack-clash-protection -Wl,-z,now"

var stepKindsByAction = map[string]pb.StepKind{"next": stepOver, "step": stepIn, "finish": stepOut}

// forEachProgram calls compare with generated programs for each of compilers.
func forEachProgram(t *testing.T, compilers []string, compare func(t *testing.T, program string, g *programGenerator)) {
	skipWithoutPythonInGDB(t)
	seedCount := uint64(1)
	if os.Getenv("ALLSTOP_LONG_TESTS") != "" {
		seedCount = 12
	}
	for seed := range seedCount {
		for _, compiler := range compilers {
			t.Run(fmt.Sprint(compiler, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				g, path := generateProgram(seed), filepath.Join(t.TempDir(), "generated.cc")
				require.NoError(t, os.WriteFile(path, []byte(strings.Join(g.lines, "\n")+"\n"), 0o644))
				compare(t, compileProgram(t, compiler+" -no-pie "+path), g)
			})
		}
	}
}

func skipWithoutPythonInGDB(t *testing.T) {
	if exec.Command("gdb", "-nx", "-batch", "-ex", "python pass").Run() != nil {
		t.Skip("there is no GDB with Python")
	}
}

// runGDB returns the rest of each line of the script's output that begins with "STOP".
func runGDB(t *testing.T, program, script string) (stops []string) {
	path := filepath.Join(t.TempDir(), "script.py")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o644))
	output, err := exec.Command("gdb", "-nx", "-batch", "-x", path, program).CombinedOutput()
	require.NoError(t, err, string(output))
	require.NotContains(t, string(output), "Traceback")
	for _, match := range regexp.MustCompile(`(?m)^STOP (.*)$`).FindAllStringSubmatch(string(output), -1) {
		stops = append(stops, match[1])
	}
	return stops
}

func TestStopsAndStepsEqualThoseOfGDB(t *testing.T) {
	t.Parallel()
	forEachProgram(t, []string{"g++ -g", "clang++ -gdwarf-4", "g++ -g -Og", "g++ -g " + hardeningFlags, "clang++ -gdwarf-4 " + hardeningFlags}, compareSteps)
}

func TestStepsInOptimizedCodeEqualThoseOfGDB(t *testing.T) {
	t.Parallel()
	if os.Getenv("ALLSTOP_LONG_TESTS") == "" {
		t.Skip("it needs ALLSTOP_LONG_TESTS")
	}
	skipWithoutPythonInGDB(t)
	isEqual := true
	for _, seed := range []uint64{0, 8, 9} {
		g, path := generateProgram(seed), filepath.Join(t.TempDir(), "generated.cc")
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(g.lines, "\n")+"\n"), 0o644))
		expected, stops, _ := recordSteps(t, compileProgram(t, "g++ -g -O2 -no-pie "+path), g)
		isEqual = isEqual && slices.Equal(expected, stops)
	}
	knownbug.ExpectFailure(t, "native-6", true, isEqual)
}

func compareSteps(t *testing.T, program string, g *programGenerator) {
	expected, stops, locations := recordSteps(t, program, g)
	for index := range min(len(stops), len(expected)) {
		first := max(index-3, 0)
		require.Equal(t, expected[first:index+1], stops[first:index+1], "stop %d with %q in\n%s", index, locations, numberLines(g.lines))
	}
	require.Len(t, stops, len(expected))
	require.Greater(t, len(stops), 50)
}

// recordSteps returns the stops of GDB and of Allstop for the same random actions, and the locations of their breakpoints.
func recordSteps(t *testing.T, program string, g *programGenerator) (expected, stops, locations []string) {
	breakpoints, locations := []*pb.Breakpoint{{Function: "function3"}}, []string{"function3"}
	for _, index := range g.random.Perm(len(g.statementLines))[:2] {
		added := &pb.Breakpoint{File: "generated.cc", Line: uint32(g.statementLines[index]), Condition: fmt.Sprintf("(local ^ argument + checksum) %% %d == 0", 1+g.random.IntN(3))}
		breakpoints, locations = append(breakpoints, added), append(locations, fmt.Sprintf("generated.cc:%d if %s", added.Line, added.Condition))
	}
	var actions []string
	for range 150 {
		actions = append(actions, strings.Fields("next next next next step step step step step step finish continue")[g.random.IntN(12)])
	}

	f := newFixture(t, command.FreezerSignal)
	f.setBreakpoints(breakpoints...)
	s := f.startSteppedCommand(program)
	describeStop := newStopDescriber(t, s, program)
	stops, isHit := []string{"run: " + describeStop()}, []bool{true}
	for index, action := range actions {
		action = g.replaceIncomparableAction(action, s.hit.Native.Frames)
		if actions[index] = action; action == "continue" {
			s.waitForHit(nil)
		} else {
			s.takeStep(stepKindsByAction[action])
		}
		if s.hit == nil {
			break
		}
		require.Empty(t, s.hit.Text)
		stops, isHit = append(stops, action+": "+describeStop()), append(isHit, len(s.hit.BreakpointIds) > 0)
	}

	formatList := func(texts []string) string { return `["` + strings.Join(texts, `", "`) + `"]` }
	expected = runGDB(t, program, fmt.Sprintf(gdbScript, formatList(locations), formatList(actions)))
	// Of several statements at one address, a hit names that of its breakpoint, and GDB the last.
	for index := 0; strings.Contains(t.Name(), "-Og") && index < min(len(stops), len(expected)); index++ {
		if linePattern := regexp.MustCompile(`line \d+`); isHit[index] {
			stops[index], expected[index] = linePattern.ReplaceAllString(stops[index], ""), linePattern.ReplaceAllString(expected[index], "")
		}
	}
	return expected, stops, locations
}

// replaceIncomparableAction avoids the steps that GDB lacks. It does not leave main, has no line to step from in a
// library, and loses a step that an exception or longjmp ends, because Debian's libraries lack the probes for that.
func (g *programGenerator) replaceIncomparableAction(action string, frames []*pb.NativeFrame) string {
	if len(frames) == 0 {
		return "continue"
	}
	switch line := int(frames[0].Line); {
	case strings.Contains(g.lines[line-1], "throw value"), strings.Contains(g.lines[line-1], "longjmp("):
		return "continue"
	case strings.Contains(g.lines[line-1], "_if_odd(checksum)") && action == "next":
		return "step"
	case action == "finish" && (line > len(g.lines)-6 || strings.Contains(strings.Join(g.lines[max(line-3, 0):line], ""), "_if_odd(unsigned")):
		return "next"
	}
	return action
}

func numberLines(lines []string) (text string) {
	for index, line := range lines {
		text += fmt.Sprintln(index+1, line)
	}
	return text
}

// newStopDescriber returns a function that describes the last hit of s, with the value of checksum in the memory of its process.
func newStopDescriber(t *testing.T, s *steppedCommand, program string) func() string {
	file, err := elf.Open(program)
	require.NoError(t, err)
	defer file.Close()
	symbols, err := file.Symbols()
	require.NoError(t, err)
	address := symbols[slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "checksum" })].Value
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", s.hit.Native.Tid))
	require.NoError(t, err)
	t.Cleanup(func() { memory.Close() })
	return func() string {
		var checksum [4]byte
		_, err := memory.ReadAt(checksum[:], int64(address))
		require.NoError(t, err)
		frames := s.hit.Native.Frames
		if len(frames) == 0 {
			frames = []*pb.NativeFrame{{}}
		}
		// The last word is the program counter.
		call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", s.hit.Native.Tid))
		require.NoError(t, err)
		words := strings.Fields(string(call))
		return fmt.Sprintf("line %d, inlined %d, address %s, checksum %d", frames[0].Line, len(frames)-1, words[len(words)-1], binary.LittleEndian.Uint32(checksum[:]))
	}
}
