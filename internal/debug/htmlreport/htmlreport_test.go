package htmlreport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

type resumedBuild struct{}

func (resumedBuild) CallBuild(context.Context, ids.Build, func(context.Context, grpc.ClientConnInterface) error) error {
	return errors.New("the build has resumed")
}

// newTestStop returns a stop on 300 nodes in which thread N has its own stack and joins thread N+1.
// The last thread has hit, and joins the one before it. All of the user's text is text.
func newTestStop(threadCount uint32, text string) *debugger.Stop {
	program := &pb.Program{
		MainFile: text, Modules: []*pb.Module{{Path: text, Source: []byte(strings.Repeat(text+"\n", int(threadCount)))}},
		Functions: []*pb.Function{{Name: text, File: text}},
	}
	snapshot := &pb.Snapshot{
		Build: 1, Complete: true, Stacks: []*pb.Stack{{}}, FocusThread: threadCount,
		Hits: []*pb.Hit{{Thread: threadCount, Reason: pb.HitReason_HIT_REASON_FAILURE, Text: text}},
	}
	for index := range 300 {
		snapshot.Nodes = append(snapshot.Nodes, &pb.SnapshotNode{
			Name: ids.Node(fmt.Sprint(text, index)), Labels: map[string]string{text: text}, State: pb.ThreadState_THREAD_STATE_STOPPED,
		})
	}
	for id := uint32(1); id <= threadCount; id++ {
		snapshot.Stacks = append(snapshot.Stacks, &pb.Stack{Frames: []uint32{0, id}})
		snapshot.Threads = append(snapshot.Threads, &pb.SnapshotThread{
			Info: &pb.ThreadInfo{Id: id, Name: text, Parent: 1}, Node: id % 300, State: pb.ThreadState_THREAD_STATE_STOPPED, Stack: id,
			Activity: pb.Activity_ACTIVITY_JOIN, Blocked: true, WaitsFor: []uint32{id + 1}, PendingCount: id, Hit: id == threadCount,
		})
	}
	snapshot.Threads[threadCount-1].WaitsFor = []uint32{threadCount - 1}
	return debugger.NewStop(resumedBuild{}, program, snapshot)
}

func renderPage(t *testing.T, stop *debugger.Stop, earlierFailures ...Failure) string {
	page, err := RenderPage(t.Context(), stop, earlierFailures)
	require.NoError(t, err)
	return string(page)
}

func TestTextFromTheBuildStaysText(t *testing.T) {
	const text = "</script><img src=x>\"'\u202e\x1b"
	page := renderPage(t, newTestStop(3, text), Failure{Thread: text, Text: text})
	require.Equal(t, 1, strings.Count(page, "</script>"))
	for _, forbidden := range []string{"<img", "\u202e", "\x1b", "ZgotmplZ"} {
		require.NotContains(t, page, forbidden)
	}
	require.Contains(t, page, "&lt;img src=x&gt;")
}

func TestChartsAreBoundedAndKeepWhatMatters(t *testing.T) {
	stop := newTestStop(4000, "unit")
	page := renderPage(t, stop)
	require.Equal(t, page, renderPage(t, stop))
	require.Less(t, len(page), 1<<20)
	require.Equal(t, 1+2*(icicleGroupLimit+1)+1, strings.Count(page, `class="cell`), "the root, the drawn stacks, the hit and the rest")
	require.Contains(t, page, "<span>unit</span><em>:4000</em>")
	require.Equal(t, vertexLimit, strings.Count(page, `class="vertex`))
	require.Equal(t, 2, strings.Count(page, `class="edge cycle"`))
	require.Equal(t, 2+sampleLimit, strings.Count(page, `class="thread"`), "the cycle, which includes the hit, and the samples")
	require.Contains(t, page, "The messages are not available: the build has resumed")
	require.Equal(t, 300, strings.Count(page, `class="tile stopped`))
	require.Contains(t, page, "The variables are not available: the build has resumed")
}

func TestWaitingThreadsAreLeftOfTheThreadsTheyWaitFor(t *testing.T) {
	stop := newTestStop(4, "unit")
	for _, vertex := range newWaitDiagram(stop, stop.BuildWaitGraph(), debugger.MergeStacks(stop.ListThreads(debugger.Filter{}))).Vertices {
		require.Equal(t, int(vertex.threads[0].ID)-1, vertex.column)
	}
}

func TestEarlierFailuresAreGroupedAndBounded(t *testing.T) {
	var failures []Failure
	for index := range 2 * (failureGroupLimit + 3) {
		failures = append(failures, Failure{Thread: fmt.Sprint(index), Text: fmt.Sprint("cause-", index/2)})
	}
	page := renderPage(t, newTestStop(3, "unit"), failures...)
	require.Contains(t, page, `2 times, first in thread 2</p><pre class="hazard">cause-1</pre>`)
	require.Equal(t, failureGroupLimit, strings.Count(page, "cause-"))
	require.Contains(t, page, "And 6 more failures.")
}

type revisedBuild struct{}

func (revisedBuild) CallBuild(context.Context, ids.Build, func(context.Context, grpc.ClientConnInterface) error) error {
	return status.Error(codes.Aborted, "the revision was replaced")
}

func TestReplacedRevisionGivesNoPage(t *testing.T) {
	for name, removeRequests := range map[string]func(*pb.Snapshot){
		"messages": func(snapshot *pb.Snapshot) {
			snapshot.Hits, snapshot.Threads[0].Hit, snapshot.Threads[0].Stack = nil, false, 0
		},
		"locals": func(snapshot *pb.Snapshot) { snapshot.Threads[0].PendingCount = 0 },
	} {
		stop := newTestStop(1, "unit")
		removeRequests(stop.GetSnapshot())
		_, err := RenderPage(t.Context(), debugger.NewStop(revisedBuild{}, stop.GetProgram(), stop.GetSnapshot()), nil)
		require.True(t, debugger.IsRevisionReplaced(err), name)
	}
}

func TestDeadlockWithoutCycleShowsEachStack(t *testing.T) {
	stop := newTestStop(3, "unit")
	stop.GetSnapshot().Hits = nil
	for _, thread := range stop.GetSnapshot().Threads {
		thread.Activity, thread.WaitsFor, thread.PendingCount, thread.Hit = pb.Activity_ACTIVITY_RECEIVE, nil, 0, false
	}
	page := renderPage(t, stop)
	require.Contains(t, page, `<section id="deadlock">`)
	for id := 1; id <= 3; id++ {
		require.Contains(t, page, fmt.Sprintf(`id="thread-%d" open>`, id))
		require.Contains(t, page, fmt.Sprintf(`<i class="current">%d</i>`, id))
	}
}

func TestDeepStackKeepsBothEnds(t *testing.T) {
	stop := newTestStop(1, "unit")
	stack := stop.GetSnapshot().Stacks[1]
	for line := uint32(2); line <= 2000; line++ {
		stack.Frames = append(stack.Frames, 0, line)
	}
	page := renderPage(t, stop)
	require.Equal(t, frameLimit, strings.Count(page, "Locals of unit"))
	require.Regexp(t, `(?s)>unit at unit:1<.*Not shown: 1,900 frames.*>unit at unit:2000<`, page)
}

func TestSendersShareTheSizeLimitOfTheirMailbox(t *testing.T) {
	const sizeLimit = 10_000
	lists := [][]*pb.PendingMessage{slices.Repeat([]*pb.PendingMessage{{From: 1}}, 5000), {{From: 2}, {From: 2}}}
	var box mailbox
	stop := newTestStop(2, "unit")
	require.InDelta(t, sizeLimit, box.addSenders(stop.GetProgram(), stop.FormatThread, lists, sizeLimit), 200)
	require.Equal(t, 5000, box.Senders[0].MessageCount)
	require.Less(t, len(box.Senders[0].Messages), sizeLimit/entryOverhead)
	require.Len(t, box.Senders[1].Messages, 2)
}
