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
)

// gdbScript prints each stop as describeStop does.
const gdbScript = `
import gdb
for setting in ["debug-file-directory /nonexistent", "confirm off", "debuginfod enabled off"]:
    gdb.execute("set " + setting)
gdb.execute("handle SIGUSR1 nostop noprint pass")
for location in %s:
    gdb.execute("break " + location)
for action in ["run"] + %s:
    gdb.execute(action, to_string=True)
    if not gdb.selected_inferior().pid:
        break
    frame, inlined_count = gdb.newest_frame(), 0
    line = frame.find_sal().line
    while frame.type() == gdb.INLINE_FRAME:
        frame, inlined_count = frame.older(), inlined_count + 1
    print("STOP %%s: line %%d, inlined %%d, checksum %%d" %% (action, line, inlined_count, gdb.parse_and_eval("checksum")))
`

var stepKindsByAction = map[string]pb.StepKind{"next": stepOver, "step": stepIn, "finish": stepOut}

func TestStopsAndStepsEqualThoseOfGDB(t *testing.T) {
	t.Parallel()
	if exec.Command("gdb", "-nx", "-batch", "-ex", "python pass").Run() != nil {
		t.Skip("there is no GDB with Python")
	}
	seedCount := uint64(1)
	if os.Getenv("ALLSTOP_LONG_TESTS") != "" {
		seedCount = 12
	}
	for seed := range seedCount {
		for _, compiler := range []string{"g++ -g", "clang++ -gdwarf-4"} {
			t.Run(fmt.Sprint(compiler, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				compareWithGDB(t, compiler, generateProgram(seed))
			})
		}
	}
}

func compareWithGDB(t *testing.T, compiler string, g *programGenerator) {
	directory := t.TempDir()
	source := strings.Join(g.lines, "\n") + "\n"
	require.NoError(t, os.WriteFile(directory+"/generated.cc", []byte(source), 0o644))
	program := compileProgram(t, compiler+" -no-pie "+directory+"/generated.cc")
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
	stops := []string{"run: " + describeStop()}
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
		stops = append(stops, action+": "+describeStop())
	}

	formatList := func(texts []string) string { return `["` + strings.Join(texts, `", "`) + `"]` }
	scriptPath := filepath.Join(directory, "script.py")
	require.NoError(t, os.WriteFile(scriptPath, fmt.Appendf(nil, gdbScript, formatList(locations), formatList(actions)), 0o644))
	output, err := exec.Command("gdb", "-nx", "-batch", "-x", scriptPath, program).CombinedOutput()
	require.NoError(t, err, string(output))
	var expected []string
	for _, match := range regexp.MustCompile(`(?m)^STOP (.*)$`).FindAllStringSubmatch(string(output), -1) {
		expected = append(expected, match[1])
	}
	for index := range min(len(stops), len(expected)) {
		first := max(index-3, 0)
		require.Equal(t, expected[first:index+1], stops[first:index+1], "stop %d with %q in\n%s", index, locations, numberLines(g.lines))
	}
	require.Len(t, stops, len(expected), string(output))
	require.Greater(t, len(stops), 50)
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
		return fmt.Sprintf("line %d, inlined %d, checksum %d", frames[0].Line, len(frames)-1, binary.LittleEndian.Uint32(checksum[:]))
	}
}
