package replay

import (
	"errors"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

// The functions count() below expose what the abbreviated text of a large value would hide.

func TestStopsAroundLongOperationsAreReproduced(t *testing.T) {
	for name, body := range map[string]string{
		"inside a mutation": "    values, keys = set(), list(range(300000))\n    count = lambda: len(values)\n    values.update(keys)\n",
		"after a rehash": "    values, keys = [], list(range(100000))\n    count = lambda: len(values)\n" +
			"    [values.append(index) for _ in [len(set(keys))] for index in range(200)]\n",
	} {
		t.Run(name, func(t *testing.T) {
			o := newOriginal(t, "def main():\n"+body)
			o.program.SetStopRequested(true)
			var timelines []*Timeline
			var states []string
			o.onYield = func() { timelines, states = append(timelines, o.newTimeline(t)), append(states, o.describeState()) }
			require.NotNil(t, o.thread.RunEntry().Value)
			for index := len(states) - 3; index < len(states); index++ {
				require.Equal(t, states[index], describePosition(t, timelines[index], timelines[index].GetEnd()))
			}
		})
	}
}

func TestFailureForMemoryIsReproduced(t *testing.T) {
	const prefix = "def double(number):\n    return 2 * number\n\ndef main():\n    values = []\n    count = lambda: len(values)\n"
	for name, statement := range map[string]string{
		"inside a comprehension": "[values.append(index) for index in range(1000000)]",
		"after a call":           "[values.append(index) for index in range(double(1000000))]",
		"inside a builtin":       "[values.append(1), sleep_ms(\n        double(1),\n    ), values.append(2)]",
	} {
		t.Run(name, func(t *testing.T) {
			o := newOriginal(t, prefix+"    "+statement+"\n")
			o.program.SetStopRequested(true)
			o.program.SetBreakpoints(&pb.BreakpointSet{StopOnFailure: true})
			o.onCall = func() { o.thread.FailExecution(errors.New("the heap is full")) }
			o.onYield = func() {
				if o.thread.GetExecutionPoint().InstructionCount > 0 {
					o.onCall()
				}
			}
			var expected string
			o.onTrap = func(interpreter.Trap) { expected = o.describeState() }
			require.Contains(t, o.thread.RunEntry().Error, "the heap is full")
			timeline := o.newTimeline(t)
			require.Equal(t, expected, describePosition(t, timeline, timeline.GetEnd()))
		})
	}
}

func TestRerunReportsItsOwnLackOfMemory(t *testing.T) {
	o := newOriginal(t, "def main():\n    values = []\n    [values.append(len('a' * size)) for size in [1, 128 << 20]] and fail()\n")
	require.NotEmpty(t, o.thread.RunEntry().Error)
	timeline := o.newTimeline(t)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(128 << 20))
	_, err := timeline.GetFrames(t.Context(), timeline.GetEnd())
	require.ErrorContains(t, err, "this machine has too little memory")
}
