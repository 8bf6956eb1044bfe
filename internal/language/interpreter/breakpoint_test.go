package interpreter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

const loopProgram = `limit = 3
def count_down(n):
    """A docstring."""
    while n > 0:
        n -= 1
    return n

def main():
    total = 0; other = 0
    for i in range(limit):
        if i == 0:
            continue
        elif i == 1: total += 1
        else:
            # A comment.
            total += count_down(
                i)
    return total
`

func TestResolveBreakpoint(t *testing.T) {
	program, err := compileFiles(loopProgram)
	require.NoError(t, err)
	for requested, expected := range map[uint32]uint32{2: 4, 3: 4, 8: 9, 13: 13, 14: 16, 15: 16, 17: 16, 18: 18} {
		line, err := ResolveBreakpoint(program, &pb.Breakpoint{File: "build.star", Line: requested})
		require.NoError(t, err)
		require.Equal(t, expected, line, "line %d", requested)
	}
	for expected, breakpoint := range map[string]*pb.Breakpoint{
		"top-level code":        {File: "build.star", Line: 1},
		"line 99 is outside":    {File: "build.star", Line: 99},
		"does not load a.star":  {File: "a.star", Line: 4},
		`no function "missing"`: {Function: "missing"},
		"invalid condition":     {Function: "main", Condition: "i =="},
		"got a statement":       {Function: "main", Condition: "i = 1"},
		"no closing brace":      {Function: "main", LogMessage: "{i"},
		"often":                 {Function: "main", HitCondition: "often"},
	} {
		_, err := ResolveBreakpoint(program, breakpoint)
		require.ErrorContains(t, err, expected)
	}
}

func TestBreakpointHits(t *testing.T) {
	for _, test := range []struct {
		breakpoint *pb.Breakpoint
		expression string
		expected   string
	}{
		{&pb.Breakpoint{Line: 9}, "limit", "3"},
		{&pb.Breakpoint{Line: 10}, "total", "0"},
		{&pb.Breakpoint{Line: 11}, "i", "0 1 2"},
		{&pb.Breakpoint{Line: 13}, "i", "1 2"},
		{&pb.Breakpoint{Line: 4}, "n", "2 1 0"},
		{&pb.Breakpoint{Function: "count_down"}, "n", "2"},
		{&pb.Breakpoint{Function: "build.star:main"}, "limit", "3"},
		{&pb.Breakpoint{Line: 11, Condition: "count_down(i) + i == limit - 1"}, "i", "2"},
		{&pb.Breakpoint{Line: 11, Condition: "i > 0", HitCondition: "2"}, "i", "2"},
	} {
		f := newFixture(t, loopProgram)
		f.setBreakpoints(test.breakpoint)
		hitCount := 0
		f.onCountHit = func() bool {
			hitCount++
			return hitCount == 2
		}
		var values []string
		f.onTrap = func(trap Trap) {
			require.Equal(t, Trap{Reason: pb.HitReason_HIT_REASON_BREAKPOINT, BreakpointIDs: []uint32{1}}, trap)
			values = append(values, f.evaluateExpression(test.expression))
		}
		require.Equal(t, "1", f.runToResult())
		require.Equal(t, test.expected, strings.Join(values, " "), test.breakpoint.String())
	}
}

func TestFailingConditionTrapsWithItsError(t *testing.T) {
	for condition, expected := range map[string]string{
		"missing":  "undefined: missing",
		"i":        "local variable i referenced before assignment",
		"print(1)": "cannot change the build",
	} {
		f := newFixture(t, loopProgram)
		f.setBreakpoints(&pb.Breakpoint{Line: 10, Condition: condition})
		var text string
		f.onTrap = func(trap Trap) { text = trap.Text }
		f.runToResult()
		require.Contains(t, text, expected)
	}
}

func TestLogpointWritesWithoutTrapping(t *testing.T) {
	f := newFixture(t, loopProgram)
	f.setBreakpoints(&pb.Breakpoint{Line: 11, LogMessage: `{{i}}={i} { {"}": 2 // i} }{"!"}`})
	f.runToResult()
	require.Equal(t, []string{"error in the log message: floored division by zero", `{i}=1 {"}": 2}!`, `{i}=2 {"}": 1}!`}, f.logpoints)
}

func TestRemovedBreakpointNoLongerTraps(t *testing.T) {
	f := newFixture(t, loopProgram)
	f.setBreakpoints(&pb.Breakpoint{Line: 11})
	trapCount := 0
	f.onTrap = func(Trap) {
		trapCount++
		f.setBreakpoints()
	}
	f.runToResult()
	require.Equal(t, 1, trapCount)
}

func TestNothingTrapsDuringReplayOrWithoutADebugger(t *testing.T) {
	const text = "def main():\n    breakpoint()"
	detached, replaying, attached := newFixture(t, text), newFixture(t, text), newFixture(t, text)
	require.Equal(t, "None", detached.runToResult())

	replaying.isReplaying = true
	replaying.setBreakpoints(&pb.Breakpoint{Line: 2}, &pb.Breakpoint{Line: 2, LogMessage: "text"})
	replaying.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	require.Equal(t, "None", replaying.runToResult())
	require.Empty(t, replaying.logpoints)

	attached.runWithInspection(func(trap Trap) { require.Equal(t, pb.HitReason_HIT_REASON_BUILTIN, trap.Reason) })
}

func TestStepping(t *testing.T) {
	kinds := map[byte]pb.StepKind{'n': pb.StepKind_STEP_KIND_OVER, 's': pb.StepKind_STEP_KIND_IN, 'f': pb.StepKind_STEP_KIND_OUT}
	for commands, expected := range map[string]string{
		"nnnnnnnnnnnnn":      "9 10 11 12 10 11 13 10 11 13 16 10 18",
		"ssssssssssssssssss": "9 10 11 12 10 11 13 10 11 13 16 4 5 4 5 4 6 16 10",
		"nnnnnnnnnnsfnf":     "9 10 11 12 10 11 13 10 11 13 16 4 16 10",
	} {
		f := newFixture(t, loopProgram)
		var lines []string
		f.thread.SetStep(pb.StepKind_STEP_KIND_OVER)
		f.onTrap = func(trap Trap) {
			require.Equal(t, Trap{Reason: pb.HitReason_HIT_REASON_STEP, CompletesStep: true}, trap)
			if len(lines) < len(commands) {
				f.thread.SetStep(kinds[commands[len(lines)]])
			}
			_, line, _ := strings.Cut(f.listFrames()[0], ":")
			lines = append(lines, line)
		}
		f.runToResult()
		require.Equal(t, expected, strings.Join(lines, " "), commands)
	}
}

func TestStepFromABlockingCall(t *testing.T) {
	for _, isCleared := range []bool{false, true} {
		f := newFixture(t, "def main():\n    sleep_ms(1)\n    return 1")
		var frames []string
		f.onTrap = func(Trap) { frames = append(frames, f.listFrames()...) }
		f.onCall = func(*pb.Request) *pb.Outcome {
			f.thread.SetStep(pb.StepKind_STEP_KIND_OVER)
			if isCleared {
				f.thread.ClearStep()
			}
			return nil
		}
		f.runToResult()
		require.Equal(t, map[bool][]string{false: {"main:3"}}[isCleared], frames)
	}
}

func TestStepClearedDuringAHitCountDoesNotTrap(t *testing.T) {
	f := newFixture(t, "def main():\n    return 1")
	f.setBreakpoints(&pb.Breakpoint{Line: 2, HitCondition: "2"})
	f.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	f.onCountHit = func() bool {
		f.thread.ClearStep()
		return false
	}
	f.onTrap = func(trap Trap) { t.Errorf("unexpected trap %v", trap) }
	f.runToResult()
}
