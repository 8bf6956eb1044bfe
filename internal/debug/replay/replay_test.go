package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
	"allstop/internal/threads/shard"
	"allstop/internal/threads/tieredlog"
)

// mutatingProgram uses every way to mutate a value, through aliases, closures and bound methods too.
const mutatingProgram = `
# The test refers to line numbers.

def new_counter(log):
    def count():
        return [total, len(log)]
    total = 1
    log.append("counter")
    total += len(log)
    return count

def find_key(table, index):
    table["visited"] = index
    return "k%d" % (index % 3)

def main():
    items, table, members = [3, 1, 2], {"z": 0}, set([9])
    alias, append, nested = items, items.append, struct(inner = {"items": items})
    count = new_counter(items)
    for index in range(4):
        append(index)
        items[0] += get_time_ms()
        items += [[index], "x"]
        items[-2].insert(0, None)
        items.remove("x")
        items.pop()
        items.insert(1, items.pop(2))
        table[find_key(table, index)] = items[:2]
        table.setdefault(index, []).append(index)
        table.update({"u": index})
        table.update([("v", index)], w = index)
        table |= {"z": -index}
        table["z"] = table.pop("z")
        table.popitem()
        members.add(index)
        members.update([index + 10, index + 20])
        members.discard(index + 10)
        members.pop()
        moved = [table.pop(key) for key in table.keys()[:2]]
        ranked = sorted(range(2), key = lambda number: find_key(table, number))
        send_message(get_current_thread(), index)
        echo = receive_message()
    while len(items) > 2:
        items.pop(0)
    members.clear()
    table.clear()
    table.update(a = 1, b = 2)
    table["c"] = 3
    items[0] = 0
    first, second = table
`

// original runs main as a node would, and records it. It is the Host of that thread, and the store of its segments.
type original struct {
	source    *pb.Program
	program   *interpreter.Program
	thread    *interpreter.Thread
	recording *pb.ThreadRecording
	mailbox   []*pb.ThreadMessage
	segments  map[string][]byte
	onTrap    func(interpreter.Trap)
	onYield   func()
	onCall    func()
}

func newOriginal(t testing.TB, text string) *original {
	source, err := interpreter.CompileProgram("build.star", func(string) ([]byte, error) { return []byte(text), nil })
	require.NoError(t, err)
	o := &original{source: source, segments: map[string][]byte{}, onYield: func() {}, onCall: func() {}}
	o.recording = &pb.ThreadRecording{Info: &pb.ThreadInfo{Id: 1}, History: &pb.TieredLog{}, Receivers: []uint32{1}, SentCounts: []uint64{0}}
	o.program, err = interpreter.LoadProgram(t.Context(), source, nil)
	require.NoError(t, err)
	o.thread = o.program.NewThread(&pb.ThreadRef{Id: 1}, o.program.GetMainEntry(), o)
	return o
}

func (o *original) CallBuiltin(request *pb.Request) *pb.Outcome {
	o.onCall()
	step, history := &pb.HistoryStep{Operation: shard.GetOperation(request)}, o.recording.History
	switch step.Operation {
	case pb.Operation_OPERATION_SEND_MESSAGE:
		o.recording.SentCounts[0]++
		step.Request = request
		o.mailbox = append(o.mailbox, &pb.ThreadMessage{From: &pb.ThreadRef{Id: 1}, Sequence: o.recording.SentCounts[0], Value: request.GetSend().Value})
	case pb.Operation_OPERATION_RECEIVE_MESSAGE:
		step.Message, o.mailbox = o.mailbox[0], o.mailbox[1:]
	default:
		step.Outcome = &pb.Outcome{Number: tieredlog.GetSize(history) * 1e6}
	}
	tieredlog.AppendEntry(history, step)
	return shard.GetOutcome(step)
}

func (o *original) YieldProcessor()                  { o.onYield() }
func (o *original) HandleTrap(trap interpreter.Trap) { o.onTrap(trap) }
func (*original) IsReplaying() bool                  { return false }
func (*original) CountHit(uint32) bool               { return true }
func (*original) WriteLogpoint(uint32, string)       {}

func (*original) ReadChunk(*pb.LogChunk) ([]byte, error) { return nil, errors.ErrUnsupported }

func (o *original) WriteSegment(content []byte) (*pb.ArtifactRef, error) {
	digest := sha256.Sum256(content)
	o.segments[string(digest[:])] = content
	return &pb.ArtifactRef{Digest: digest[:]}, nil
}

// newTimeline returns the past of the thread up to now, with its history in a segment.
func (o *original) newTimeline(t testing.TB) *Timeline {
	recording := proto.CloneOf(o.recording)
	stored, err := tieredlog.SpillTails([]*pb.TieredLog{recording.History}, o)
	require.NoError(t, err)
	recording.Point, recording.History = o.thread.GetExecutionPoint(), stored[0]
	replayer, err := New(t.Context(), o.source, func(_ context.Context, ref *pb.ArtifactRef) ([]byte, error) {
		return o.segments[string(ref.Digest)], nil
	})
	require.NoError(t, err)
	timeline, err := replayer.NewTimeline(recording)
	require.NoError(t, err)
	return timeline
}

// describeState returns the stack, with the locals of each frame and the result of a closure.
func describeState(frames []uint32, answerQuery func(*pb.Query) *pb.QueryResult) string {
	var text strings.Builder
	for frame := range uint32(len(frames) / 2) {
		fmt.Fprintln(&text, "line", frames[2*frame+1], answerQuery(&pb.Query{Frame: frame, Root: &pb.Query_Expression{Expression: "count()"}}).Variable.GetValue())
		for _, local := range answerQuery(&pb.Query{Frame: frame, Root: &pb.Query_Locals{Locals: true}, Count: 100}).Children {
			fmt.Fprintln(&text, local.Name, "=", local.Value)
		}
	}
	return text.String()
}

func (o *original) describeState() string {
	return describeState(o.thread.AppendFrames(nil), o.thread.AnswerQuery)
}

func describePosition(t testing.TB, timeline *Timeline, position Position) string {
	frames, err := timeline.GetFrames(t.Context(), position)
	require.NoError(t, err)
	return describeState(frames, func(query *pb.Query) *pb.QueryResult {
		result, err := timeline.AnswerQuery(t.Context(), position, query)
		require.NoError(t, err)
		return result
	})
}

// stepThrough runs the thread under a debugger's steps, and returns the state and the stack at each position.
func (o *original) stepThrough() (states map[Position]string, stacks map[Position][]uint32) {
	states, stacks = map[Position]string{}, map[Position][]uint32{}
	o.program.SetBreakpoints(&pb.BreakpointSet{StopOnFailure: true})
	o.onTrap = func(trap interpreter.Trap) {
		point := o.thread.GetExecutionPoint()
		if position := Position(point.SiteCount); trap.Reason == pb.HitReason_HIT_REASON_FAILURE {
			states[position+1], stacks[position+1] = o.describeState(), point.Frames
			return
		} else if point.InstructionCount == 0 {
			states[position], stacks[position] = o.describeState(), point.Frames
		}
		o.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	}
	o.thread.SetStep(pb.StepKind_STEP_KIND_IN)
	o.thread.RunEntry()
	return states, stacks
}

// runWithWindowSizes runs test with windows that hold everything, a few statements, and as little as possible.
func runWithWindowSizes(t *testing.T, test func(t *testing.T)) {
	defer func(lookback, lookahead Position, elementCount int) {
		windowLookback, windowLookahead, maxWindowElementCount = lookback, lookahead, elementCount
	}(windowLookback, windowLookahead, maxWindowElementCount)
	t.Run("one window", test)
	windowLookback, windowLookahead = 7, 3
	t.Run("short windows", test)
	windowLookback, maxWindowElementCount = 100, 1
	t.Run("full windows", test)
}

func TestEveryPositionEqualsTheOriginal(t *testing.T) {
	o := newOriginal(t, mutatingProgram)
	states, _ := o.stepThrough()
	require.Greater(t, len(states), 100)
	runWithWindowSizes(t, func(t *testing.T) {
		timeline := o.newTimeline(t)
		require.Len(t, states, int(timeline.GetEnd()))
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(2 * len(states)) {
			position := Position(index/2 + 1)
			require.Equal(t, states[position], describePosition(t, timeline, position), "position %d", position)
		}
	})
}

func TestMotionsEndWhereAScanOfTheStacksDoes(t *testing.T) {
	o := newOriginal(t, mutatingProgram)
	states, stacks := o.stepThrough()
	breakpoint := &pb.Breakpoint{Id: 7, Function: "find_key", Condition: "index == 2"}
	runWithWindowSizes(t, func(t *testing.T) {
		timeline, random := o.newTimeline(t), rand.New(rand.NewPCG(3, 4))
		for range 300 {
			start := Position(random.IntN(len(stacks)) + 1)
			motion := Motion{IsBackward: random.IntN(2) == 0, Kind: pb.StepKind(random.IntN(4)), Breakpoints: []*pb.Breakpoint{breakpoint}[:random.IntN(2)]}
			expected, increment := Destination{Position: timeline.GetEnd(), IsLimit: true}, 1
			if motion.IsBackward {
				expected.Position, increment = FirstPosition, -1
			}
			for index := int(start) + increment; index >= 1 && index < len(stacks) && expected.IsLimit; index += increment {
				position := Position(index)
				depthOrder := cmp.Compare(len(stacks[position]), len(stacks[start]))
				innermostFrame, _, _ := strings.Cut(states[position][1:], "line ")
				if len(motion.Breakpoints) > 0 && stacks[position][1] == 13 && strings.Contains(innermostFrame, "\nindex = 2\n") {
					expected = Destination{Position: position, BreakpointIDs: []uint32{7}}
				} else if motion.Kind == pb.StepKind_STEP_KIND_IN || motion.Kind == pb.StepKind_STEP_KIND_OVER && depthOrder <= 0 || motion.Kind == pb.StepKind_STEP_KIND_OUT && depthOrder < 0 {
					expected = Destination{Position: position}
				}
			}
			actual, err := timeline.FindDestination(t.Context(), start, motion)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%+v from %d", motion, start)
		}
	})
}

func TestStopInsideALongStatement(t *testing.T) {
	o := newOriginal(t, "def main():\n    seen = [0]\n    [seen.append(seen.pop() + 1) for index in range(5000)]\n")
	o.program.SetStopRequested(true)
	states := map[string]bool{}
	o.onYield = func() {
		if expected := o.describeState(); len(states) < 10 {
			timeline := o.newTimeline(t)
			require.Equal(t, expected, describePosition(t, timeline, timeline.GetEnd()))
			states[expected] = true
		}
	}
	require.NotNil(t, o.thread.RunEntry().Value)
	require.Len(t, states, 10)
}

func TestEveryPollOfALongStatementIsReproduced(t *testing.T) {
	o := newOriginal(t, "def main():\n    seen = [0]\n    [seen.append(seen.pop() + 1) for _ in range(2000) if seen.append(seen.pop() + 1)]\n")
	o.program.SetStopRequested(true)
	yieldCount := 0
	o.onYield = func() {
		timeline := o.newTimeline(t)
		require.Equal(t, o.describeState(), describePosition(t, timeline, timeline.GetEnd()))
		yieldCount++
	}
	require.NotNil(t, o.thread.RunEntry().Value)
	require.Greater(t, yieldCount, 50)
}

func TestRerunPassesTheMemoryLimitOfAThread(t *testing.T) {
	if testing.Short() {
		t.Skip("allocates more than 1 GiB")
	}
	// The original has small values, and stands for one whose node has measured it late.
	const program = "def main():\n    values = []\n    for _ in range(180):\n        values.append('a' * %d)\n    fail()\n"
	o := newOriginal(t, fmt.Sprintf(program, 1))
	require.NotEmpty(t, o.thread.RunEntry().Error)
	o.source = newOriginal(t, fmt.Sprintf(program, 8<<20)).source
	timeline := o.newTimeline(t)
	result, err := timeline.AnswerQuery(t.Context(), timeline.GetEnd(), &pb.Query{Root: &pb.Query_Expression{Expression: "len(values)"}})
	require.NoError(t, err)
	require.Equal(t, "180", result.Variable.GetValue())
}

const echoProgram = `def double(number):
    return 2 * number

def main():
    totals, log = {}, []
    for index in range(%d):
        send_message(get_current_thread(), double(index))
        number = receive_message()
        totals[index] = number
        log.append(number)
    return len(log)
`

func TestOriginOfAMessageIsTheStatementThatSentIt(t *testing.T) {
	o := newOriginal(t, fmt.Sprintf(echoProgram, 3))
	// An earlier run, before a continue_as, has sent 10 messages.
	o.recording.SentCounts[0] = 10
	o.thread.RunEntry()
	timeline := o.newTimeline(t)
	require.Contains(t, describePosition(t, timeline, timeline.GetEnd()), "line 11 \ntotals = {0: 0, 1: 2, 2: 4}")
	inputs, err := timeline.ListInputs(t.Context(), timeline.GetEnd(), 2)
	require.NoError(t, err)
	require.Equal(t, []uint64{13, 12}, []uint64{inputs[0].Sequence, inputs[1].Sequence})
	position, err := timeline.FindOrigin(t.Context(), inputs[1])
	require.NoError(t, err)
	require.Equal(t, "line 7 \ntotals = {0: 0}\nlog = [0]\nindex = 1\nnumber = 0\n", describePosition(t, timeline, position))

	for sequence, expected := range map[uint64]string{10: "before its last continue_as", 14: "there is no message #14"} {
		inputs[0].Sequence = sequence
		_, err = timeline.FindOrigin(t.Context(), inputs[0])
		require.ErrorContains(t, err, expected)
	}
}

func TestDivergenceIsAnError(t *testing.T) {
	for replacement, expected := range map[string]string{
		"3 * number": "with other arguments", "get_time_ms()": "but its history has", "fail()": "ends after 4 statements",
	} {
		text := fmt.Sprintf(echoProgram, 3)
		o := newOriginal(t, text)
		o.thread.RunEntry()
		o.source = newOriginal(t, strings.Replace(text, "2 * number", replacement, 1)).source
		_, err := o.newTimeline(t).GetFrames(t.Context(), FirstPosition)
		require.ErrorContains(t, err, expected)
	}
}

func TestCancellationEndsARerun(t *testing.T) {
	o := newOriginal(t, "def main():\n    return\n")
	o.thread.RunEntry()
	o.source = newOriginal(t, "def main():\n    while True:\n        pass\n").source
	timeline := o.newTimeline(t)
	timeline.recording.Point.SiteCount, timeline.end = 1<<60, 1<<60
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	_, err := timeline.GetFrames(ctx, timeline.GetEnd())
	require.ErrorIs(t, err, context.Canceled)
}

// BenchmarkMillionEvents times the rerun of a thread with a million recorded calls, and one step back with its locals.
func BenchmarkMillionEvents(b *testing.B) {
	o := newOriginal(b, fmt.Sprintf(echoProgram, 500_000))
	o.thread.RunEntry()
	timeline := o.newTimeline(b)
	b.Run("original", func(b *testing.B) {
		for b.Loop() {
			newOriginal(b, fmt.Sprintf(echoProgram, 500_000)).thread.RunEntry()
		}
	})
	b.Run("rerun", func(b *testing.B) {
		for b.Loop() {
			timeline.window, timeline.calls = nil, nil
			describePosition(b, timeline, timeline.GetEnd())
		}
	})
	b.Run("step", func(b *testing.B) {
		for count := Position(0); b.Loop(); count++ {
			destination, err := timeline.FindDestination(b.Context(), timeline.GetEnd()-count%10_000, Motion{IsBackward: true, Kind: pb.StepKind_STEP_KIND_OVER})
			require.NoError(b, err)
			describePosition(b, timeline, destination.Position)
		}
	})
}
