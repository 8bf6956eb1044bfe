package breakpoints_test

import (
	"context"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/test/harness"
)

func TestTrapsLeaveUnusualProgramsUnchanged(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc -g -pthread transparency.c")
	for name, minHitCount := range map[string]int{
		"move_code": 2, "replace_vdso": 1, "create_untraced_child": 1, "clone_untraced_child": 1, "create_threads": 1, "handle_signals": 4,
		"filter_calls": 1, "block_without_frames": 2,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, exec.Command(program, name).Run())
			hits := newFixture(t, command.FreezerSignal).collectHits([]string{program, name}, &pb.Breakpoint{Function: "visit"})
			require.GreaterOrEqual(t, len(hits[0]), minHitCount)
		})
	}
}

func TestBreakpointPassesInstructionsWithAVectorPrefix(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc vectors.c")
	if exec.Command(program).Run() != nil {
		t.Skip("the processor lacks AVX or BMI2")
	}
	breakpoints := []*pb.Breakpoint{{Function: "clear_upper"}, {Function: "shift"}, {Function: "rotate"}}
	for _, hits := range newFixture(t, command.FreezerSignal).collectHits([]string{program}, breakpoints...) {
		require.Len(t, hits, 1)
	}
}

func TestBreakpointLeavesValgrindUnchanged(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "valgrind")
	f := newFixture(t, command.FreezerSignal)
	f.collectHits([]string{"valgrind", "-q", compileProgram(t, "gcc -g -pthread transparency.c"), "none"}, &pb.Breakpoint{Function: "visit"})
}

func TestBreakpointLeavesAStrippedLeakCheckUnchanged(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc -pthread -fsanitize=address -static-libasan -s transparency.c")
	newFixture(t, command.FreezerSignal).collectHits([]string{program, "none"}, &pb.Breakpoint{Function: "absent"})
}

func TestHandledSIGTRAPIsNoCrash(t *testing.T) {
	t.Parallel()
	program, f := compileProgram(t, "gcc -g -pthread transparency.c"), newFixture(t, command.FreezerSignal)
	f.setBreakpoints(&pb.Breakpoint{Function: "absent"})
	started, err := f.group.NewCommand()
	require.NoError(t, err)
	var hitCount atomic.Int64
	require.NoError(t, started.StartProcess(t.Context(), command.Process{
		Argv: []string{program, "handle_traps"}, Env: os.Environ(), RecordsCrashes: true, ReportsAllCrashes: true,
		HandleHit: func(context.Context, *pb.Hit) { hitCount.Add(1) },
	}))
	require.Equal(t, outcome{}, f.waitForOutcome(started))
	require.Zero(t, hitCount.Load())
}

// A cost that is quadratic in the threads exceeds testTimeout.
func TestFirstBreakpointReachesAProcessWithManyThreads(t *testing.T) {
	t.Parallel()
	program, f := compileProgram(t, "gcc -g -pthread transparency.c"), newFixture(t, command.FreezerSignal)
	started := f.startCommand(program, "idle_in_threads")
	defer started.Close()
	require.Eventually(t, func() bool { output, _ := started.ReadOutput(); return len(output) > 0 }, testTimeout, time.Millisecond)
	f.setBreakpoints(&pb.Breakpoint{Function: "visit"})
	require.Eventually(t, func() bool { return len(f.takeHits()) > 0 }, testTimeout, time.Millisecond)
}

// Some rounds find the parent in a ptrace stop within vfork, where it shares its memory with the child.
func TestBreakpointThatIsSetDuringVforkHitsInTheParent(t *testing.T) {
	t.Parallel()
	program, f := compileProgram(t, "gcc -g -pthread transparency.c"), newFixture(t, command.FreezerSignal)
	started, err := f.group.NewCommand()
	require.NoError(t, err)
	defer started.Close()
	var hitCount atomic.Int64
	require.NoError(t, started.StartProcess(t.Context(), command.Process{
		Argv: []string{program, "spawn_children"}, Env: os.Environ(), RecordsCrashes: true,
		HandleHit: func(_ context.Context, hit *pb.Hit) { hitCount.Add(int64(len(hit.BreakpointIds))) },
	}))
	require.Eventually(t, func() bool { output, _ := started.ReadOutput(); return len(output) > 0 }, testTimeout, time.Millisecond)
	for range 20 {
		for _, breakpoints := range [][]*pb.Breakpoint{nil, {{Function: "visit"}}} {
			<-f.group.FreezeCommands()
			f.setBreakpoints(breakpoints...)
			f.group.ThawCommands()
			time.Sleep(time.Millisecond)
		}
		minCount := hitCount.Load() + 2
		require.Eventually(t, func() bool { return hitCount.Load() >= minCount || started.GetExit().Code > 0 }, testTimeout, time.Millisecond)
		require.LessOrEqual(t, started.GetExit().Code, 0)
	}
}

func TestChildInheritsAnIgnoredSIGTRAP(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"", "-static"} {
		program := compileProgram(t, "gcc -g -pthread transparency.c "+flags)
		newFixture(t, command.FreezerSignal).collectHits([]string{program, "inherit_ignored_trap"}, &pb.Breakpoint{Function: "visit"})
	}
}
