package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
)

const failingKeyProgram = `def get_key(item):
    value = item + 1
    return value // 0
def main():
    items = [1, 2]
    return sorted(items, key = get_key)
`

func TestStepBackFromFailureStaysInKeyFunction(t *testing.T) {
	o := newOriginal(t, failingKeyProgram)
	require.NotEmpty(t, o.thread.RunEntry().Error)
	timeline := o.newTimeline(t)
	position := timeline.GetEnd()
	for _, line := range []uint32{3, 2, 6} {
		destination, err := timeline.FindDestination(t.Context(), position, Motion{IsBackward: true, Kind: pb.StepKind_STEP_KIND_OVER})
		require.NoError(t, err)
		position = destination.Position
		frames, err := timeline.GetFrames(t.Context(), position)
		require.NoError(t, err)
		require.Equal(t, line, frames[1])
	}
}

func TestLongConditionInThePastDoesNotBlockHeapMeasurements(t *testing.T) {
	o := newOriginal(t, failingKeyProgram)
	require.NotEmpty(t, o.thread.RunEntry().Error)
	timeline := o.newTimeline(t)
	breakpoint := &pb.Breakpoint{Id: 1, File: "build.star", Line: 2, Condition: "[index for index in range(10000)]"}
	destination, err := timeline.FindDestination(t.Context(), timeline.GetEnd(), Motion{IsBackward: true, Breakpoints: []*pb.Breakpoint{breakpoint}})
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, destination.BreakpointIDs)
	require.Positive(t, guard.MeasureLiveSize())
}
