package breakpoints_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestEveryPassHitsAndTheOutcomeIsUnchanged(t *testing.T) {
	t.Parallel()
	program, library := compileProgram(t, "gcc -g -O1 -pthread processes.c"), compileProgram(t, "gcc -g -shared -fPIC library.c")
	f := newFixture(t, command.FreezerSignal)
	for scenario, expectedCount := range map[string]int{"threads": 201, "children": 5, "signals": 101, "library": 7, "ptrace": 1} {
		assert.Len(t, f.collectHits([]string{program, scenario, library}, &pb.Breakpoint{Function: "visit"})[0], expectedCount, scenario)
	}
	f.waitForProblem("has another tracer")
}

func TestLeakSanitizerKeepsItsVerdict(t *testing.T) {
	t.Parallel()
	program, f := compileProgram(t, "gcc -g -fsanitize=address -pthread processes.c"), newFixture(t, command.FreezerSignal)
	for leakCount, expectedCode := range map[string]int{"0": 0, "9": 1} {
		require.Len(t, f.collectHits([]string{program, "leak", leakCount}, &pb.Breakpoint{Function: "visit"})[0], 1)
		require.Equal(t, expectedCode, f.waitForOutcome(f.startCommand(program, "leak", leakCount)).exitCode)
		f.takeHits()
	}
}

func TestDisplacedInstructionsKeepTheirEffects(t *testing.T) {
	t.Parallel()
	if !cpu.X86.HasAVX {
		t.Skip("the processor has no AVX")
	}
	program, f := compileProgram(t, "gcc -g instructions.S"), newFixture(t, command.FreezerSignal)
	var breakpoints []*pb.Breakpoint
	for line := range uint32(36) {
		breakpoints = append(breakpoints, &pb.Breakpoint{File: "instructions.S", Line: line + 1})
	}
	f.setBreakpoints(breakpoints...)
	require.Zero(t, f.waitForOutcome(f.startCommand(program)))
	// The program executes 31 instructions, of which the first counts as the prologue.
	require.Equal(t, 30, len(f.takeHits()))
}

// The program creates processes in four threads, so each change meets threads in every state.
func TestBreakpointsChangeWhileACommandRuns(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc -g -pthread processes.c")
	for _, freezer := range []string{command.FreezerCgroup, command.FreezerSignal} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			f, endPath := newFixture(t, freezer), filepath.Join(t.TempDir(), "end")
			started := f.startCommand(program, "until", endPath)
			unwinder := started.GetRunner().NewUnwinder(t.Context())
			defer unwinder.Close()
			for round := range 20 {
				f.takeHits()
				f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
				require.Eventually(t, func() bool { return len(f.takeHits()) > 0 }, testTimeout, time.Millisecond)
				<-f.group.FreezeCommands()
				report, err := started.DescribeProcesses(t.Context(), pb.NativeDetail_NATIVE_DETAIL_STACKS, unwinder)
				require.NoError(t, err)
				for _, process := range report.Processes {
					for _, thread := range process.Threads {
						require.NotContains(t, fmt.Sprint(thread.Frames), "vdso")
					}
				}
				if round%2 == 0 {
					f.group.ThawCommands()
				}
				f.setBreakpoints()
				if f.group.ThawCommands(); round%3 == 0 {
					require.Eventually(t, func() bool {
						status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", report.Processes[0].HostPid))
						return strings.Contains(string(status), "TracerPid:\t0\n")
					}, testTimeout, time.Millisecond)
				}
			}
			require.NoError(t, os.WriteFile(endPath, nil, 0o644))
			require.Equal(t, outcome{0, "ready"}, f.waitForOutcome(started))
		})
	}
}

func TestDaemonOutlivesItsCommandWithoutTraps(t *testing.T) {
	t.Parallel()
	program, f, directory := compileProgram(t, "gcc -g -pthread processes.c"), newFixture(t, command.FreezerSignal), t.TempDir()
	f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
	script := `cd "$1"; mkfifo output; ("$0" until end >output; echo $? >status) >/dev/null 2>&1 & read line <output`
	require.Zero(t, f.waitForOutcome(f.startCommand("sh", "-c", script, program, directory)))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "end"), nil, 0o644))
	var status []byte
	require.Eventually(t, func() bool {
		status, _ = os.ReadFile(filepath.Join(directory, "status"))
		return len(status) > 0
	}, testTimeout, time.Millisecond)
	require.Equal(t, "0\n", string(status))
}

func BenchmarkFalseCondition(b *testing.B) {
	program, f := compileProgram(b, "gcc -g -pthread processes.c"), newFixture(b, command.FreezerSignal)
	f.setBreakpoints(&pb.Breakpoint{Function: "visit", Condition: "index < 0"})
	b.ResetTimer()
	require.Zero(b, f.waitForOutcome(f.startCommand(program, "loop", fmt.Sprint(b.N))).exitCode)
	require.Empty(b, f.takeHits())
}

// BenchmarkFalseConditionInGDB leaves out the start of GDB.
func BenchmarkFalseConditionInGDB(b *testing.B) {
	const passCount = 5000
	program := compileProgram(b, "gcc -g -pthread processes.c")
	measureRun := func(count int) time.Duration {
		start := time.Now()
		if err := exec.Command("gdb", "-nx", "-batch", "-ex", "break visit if index < 0", "-ex", "run", "--args", program, "loop", fmt.Sprint(count)).Run(); err != nil {
			b.Skip(err)
		}
		return time.Since(start)
	}
	for b.Loop() {
		b.ReportMetric(float64(measureRun(passCount)-measureRun(0))/passCount, "ns/op")
	}
}

func BenchmarkCommand(b *testing.B) {
	program, f := compileProgram(b, "g++ -g -Wl,--no-as-needed calls.cc"), newFixture(b, command.FreezerSignal)
	for _, breakpoints := range [][]*pb.Breakpoint{nil, {{Function: "main", Condition: "0"}}} {
		b.Run(fmt.Sprint("breakpoints=", len(breakpoints)), func(b *testing.B) {
			f.setBreakpoints(breakpoints...)
			for b.Loop() {
				require.Zero(b, f.waitForOutcome(f.startCommand(program)).exitCode)
			}
		})
	}
}
