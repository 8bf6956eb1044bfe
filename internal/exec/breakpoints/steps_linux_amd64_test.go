package breakpoints_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/breakpoints"
	"allstop/internal/exec/command"
)

// steppedCommand drives one command as a gate does: each hit freezes the group, and its thread stays until the next step or resume.
type steppedCommand struct {
	*fixture
	command *command.Command
	arrived chan *pb.Hit
	// released ends the last hit.
	released chan struct{}
	hit      *pb.Hit
	stepID   uint64
	source   string
}

func (f *fixture) startSteppedCommand(argv ...string) *steppedCommand {
	s := &steppedCommand{fixture: f, arrived: make(chan *pb.Hit), released: make(chan struct{})}
	var err error
	s.command, err = f.group.NewCommand()
	require.NoError(f.t, err)
	f.t.Cleanup(s.command.Close)
	require.NoError(f.t, s.command.StartProcess(f.t.Context(), command.Process{Argv: argv, Env: os.Environ(), HandleHit: func(ctx context.Context, hit *pb.Hit) {
		s.arrived <- hit
		breakpoints.AwaitRelease(ctx, s.released)
	}}))
	s.waitForHit(nil)
	return s
}

// waitForHit sets s.hit, to nil if the command ends without one. It reports whether the step, which may be nil, has had to wait.
func (s *steppedCommand) waitForHit(step *breakpoints.Step) (hasWaited bool) {
	waits, done := make(chan struct{}, 1), s.command.Done()
	if step != nil {
		step.HandleWait, done = func() { waits <- struct{}{} }, nil
	}
	if s.group.SetStep(s.command, step); step == nil {
		s.group.ThawCommands()
	}
	if s.hit != nil {
		s.released <- struct{}{}
	}
	for {
		select {
		case s.hit = <-s.arrived:
			<-s.group.FreezeCommands()
			return hasWaited
		case <-waits:
			hasWaited = true
			s.group.SetStep(s.command, &breakpoints.Step{Request: step.Request, HandleWait: func() {}})
			s.group.ThawCommands()
		case <-done:
			s.hit = nil
			return hasWaited
		case <-time.After(testTimeout):
			s.t.Fatal("no hit has arrived")
		}
	}
}

func (s *steppedCommand) takeStep(kind pb.StepKind) (hasWaited bool) {
	s.stepID++
	return s.waitForHit(&breakpoints.Step{Request: &pb.Step{Id: s.stepID, Kind: kind, Native: s.hit.Native}, IsAlone: true})
}

const stepIn, stepOver, stepOut = pb.StepKind_STEP_KIND_IN, pb.StepKind_STEP_KIND_OVER, pb.StepKind_STEP_KIND_OUT

// requireStep takes a step that must end at the line of s.source with marker.
func (s *steppedCommand) requireStep(kind pb.StepKind, marker string) (hasWaited bool) {
	s.t.Helper()
	hasWaited = s.takeStep(kind)
	require.NotEmpty(s.t, s.hit.Native.GetFrames(), s.hit)
	require.Equal(s.t, []uint64{s.stepID, uint64(findMarker(s.t, s.source, marker).Line)}, []uint64{s.hit.StepId, uint64(s.hit.Native.Frames[0].Line)}, marker)
	return hasWaited
}

func TestStepRunsOneThreadUntilItMustWait(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "gcc -g -pthread steps.c")
	for _, freezer := range []string{command.FreezerCgroup, command.FreezerSignal} {
		t.Run(freezer, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, freezer)
			f.setBreakpoints(findMarker(t, "steps.c", "start"))
			s := f.startSteppedCommand(program)
			s.source = "steps.c"
			f.setBreakpoints()
			for _, marker := range []string{"spin", "compare", "request", "join"} {
				require.False(t, s.requireStep(stepOver, marker))
			}
			require.True(t, s.requireStep(stepOver, "system"))
			require.True(t, s.requireStep(stepOver, "fork"))
			s.requireStep(stepOver, "wait")
			s.requireStep(stepOver, "mask")
			s.requireStep(stepOver, "timer")
			s.requireStep(stepOver, "signals")
			s.requireStep(stepOver, "print")
			s.requireStep(stepOver, "exit")
			s.takeStep(stepOver)
			require.Regexp(t, `^native thread \d+ has ended$`, s.hit.Text)
			f.group.ThawCommands()
			require.Equal(t, outcome{0, "moved 0, child 0, blocked 1, handled 1"}, f.waitForOutcome(s.command))
		})
	}
}

// stepToMarker takes steps over, all within main, until one ends at marker. Compilers differ in the lines of a landing pad.
func (s *steppedCommand) stepToMarker(marker string, maxCount int) {
	for range maxCount {
		s.takeStep(stepOver)
		require.NotEmpty(s.t, s.hit.Native.GetFrames(), s.hit)
		require.Greater(s.t, s.hit.Native.Frames[0].Line, findMarker(s.t, s.source, "returned").Line)
		if s.hit.Native.Frames[0].Line == findMarker(s.t, s.source, marker).Line {
			return
		}
	}
	s.t.Fatalf("%d steps have not reached the line %q", maxCount, marker)
}

func TestStepsFollowRecursionExceptionsAndLongJumps(t *testing.T) {
	t.Parallel()
	for _, compiler := range compilers {
		t.Run(compiler, func(t *testing.T) {
			t.Parallel()
			f, recursion := newFixture(t, command.FreezerSignal), findMarker(t, "jumps.cc", "recursion")
			f.setBreakpoints(recursion)
			s := f.startSteppedCommand(compileProgram(t, compiler+" jumps.cc"))
			s.source = "jumps.cc"
			s.takeStep(stepOver)
			require.Equal(t, []any{pb.HitReason_HIT_REASON_BREAKPOINT, uint64(0)}, []any{s.hit.Reason, s.hit.StepId}, "a breakpoint in the callee")
			f.setBreakpoints()
			s.requireStep(stepOver, "returned")
			s.takeStep(stepOut)
			require.LessOrEqual(t, s.hit.Native.Frames[0].Line, recursion.Line+1)
			s.takeStep(stepOut)
			s.stepToMarker("throw", 2)
			s.stepToMarker("caught", 5)
			s.stepToMarker("longjmp", 4)
			s.takeStep(stepIn)
			require.InDelta(t, findMarker(t, "jumps.cc", "fail").Line, s.hit.Native.Frames[0].Line, 1)
			s.requireStep(stepOut, "setjmp")
			s.requireStep(stepOver, "exec")
			s.takeStep(stepOver)
			require.Contains(t, s.hit.Text, "has been replaced by another program")
			f.group.SetStep(nil, nil)
			f.group.ThawCommands()
			require.Zero(t, f.waitForOutcome(s.command))
		})
	}
}
