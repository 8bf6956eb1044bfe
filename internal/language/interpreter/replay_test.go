package interpreter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

const replayedSource = `
def read_time():
    return get_time_ms()
def add_time(values):
    values.append(read_time())
    breakpoint()
def main():
    values = []
    for index in range(2):
        add_time(values)
    time = read_time()
    total = len([values.append(n) for n in range(20000) if n % 5000 == 0])
    fail("the end")
`

// observedPoint is what a debugger sees at a point.
type observedPoint struct {
	point *pb.ExecutionPoint
	state string
}

func (f *fixture) describeState() string {
	frames := f.listFrames()
	return fmt.Sprint(frames, f.listLocals(0), f.listLocals(uint32(len(frames)-1)))
}

// traceSteps steps through a run, and returns its traps. With hasYields, it adds the yields of a requested stop.
func (f *fixture) traceSteps(hasYields bool) (points []observedPoint) {
	observe := func() { points = append(points, observedPoint{f.thread.GetExecutionPoint(), f.describeState()}) }
	f.onTrap = func(Trap) { observe(); f.thread.SetStep(pb.StepKind_STEP_KIND_IN) }
	if f.onYield = nil; hasYields {
		f.onYield = observe
	}
	f.program.SetStopRequested(hasYields)
	require.Contains(f.t, f.thread.RunEntry().Error, "the end")
	return points
}

func TestReplayEndsAtEverySafePoint(t *testing.T) {
	f := newFixture(t, replayedSource)
	f.setBreakpoints()
	f.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	points := f.traceSteps(true)
	require.Greater(t, len(points), 100)
	for index, expected := range points {
		if index > 60 && index%50 != 0 && index < len(points)-3 {
			continue
		}
		f.resetThread(f.program.GetMainEntry())
		hasEnded := false
		f.thread.ReplayTo(expected.point, func() {
			require.Equal(t, expected.state, f.describeState(), "%v", expected.point)
			hasEnded = true
			f.thread.AbortExecution()
		})
		f.onTrap, f.onYield = func(trap Trap) { t.Errorf("the replay to %v has trapped: %v", expected.point, trap) }, nil
		require.True(t, f.thread.RunEntry().Aborted && hasEnded, "%v", expected.point)
	}
}

func TestStepsAfterAReplayEqualThoseOfTheEarlierRun(t *testing.T) {
	f := newFixture(t, replayedSource)
	f.setBreakpoints()
	f.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	points := f.traceSteps(false)
	listStates := func(points []observedPoint) (states []string) {
		for _, point := range points {
			states = append(states, point.state)
		}
		return states
	}
	for index, origin := range points {
		f.resetThread(f.program.GetMainEntry())
		f.thread.ReplayTo(origin.point, func() { f.thread.SetStep(pb.StepKind_STEP_KIND_IN) })
		require.Equal(t, listStates(points[index+1:]), listStates(f.traceSteps(false)), "after %v", origin.point)
	}
}

func TestReplayToAResultShowsTheStackOfItsCallAndTheAssignedValue(t *testing.T) {
	f := newFixture(t, replayedSource)
	var point *pb.ExecutionPoint
	f.onCall = func(*pb.Request) *pb.Outcome {
		if len(f.requests) == 3 {
			point = f.thread.GetResultPoint()
		} else if len(f.requests) == 6 {
			f.thread.PinFrames()
		}
		return &pb.Outcome{Number: 7e6}
	}
	f.thread.RunEntry()
	f.resetThread(f.program.GetMainEntry())
	var frames, locals []string
	f.thread.ReplayTo(point, func() {
		require.Equal(t, point.Frames, f.thread.AppendFrames(nil))
		frames, locals = f.listFrames(), f.listLocals(1)
	})
	require.Contains(t, f.thread.RunEntry().Error, "the end")
	require.Equal(t, []string{"read_time:3", "main:11"}, frames)
	require.True(t, slices.Contains(locals, "time=7") || slices.Contains(locals, "time=7.0"), "%v", locals)
}
