package debugger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

var testProgram = &pb.Program{Functions: []*pb.Function{
	{Name: "main", File: "build.star"}, {Name: "compile_unit", File: "lib/cc.star"},
}}

const (
	mainStack = iota + 1
	compileStack
)

// newThread returns a stopped thread in compile_unit, on node-0 if id is even and on node-1 otherwise.
func newThread(id uint32, activity pb.Activity) *pb.SnapshotThread {
	return &pb.SnapshotThread{
		Info: &pb.ThreadInfo{Id: id, Name: fmt.Sprintf("src/%d.c", id), Parent: 1, SpawnLine: 7},
		Node: id % 2, State: pb.ThreadState_THREAD_STATE_STOPPED, Activity: activity, Attempt: 1, Stack: compileStack,
	}
}

func newJoiner(id uint32, waitsFor ...uint32) *pb.SnapshotThread {
	thread := newThread(id, pb.Activity_ACTIVITY_JOIN)
	thread.Blocked, thread.WaitsFor = true, waitsFor
	return thread
}

func newReceiver(id uint32) *pb.SnapshotThread {
	thread := newThread(id, pb.Activity_ACTIVITY_RECEIVE)
	thread.Blocked = true
	return thread
}

func newSnapshot(threads ...*pb.SnapshotThread) *pb.Snapshot {
	return &pb.Snapshot{
		Build: 12, Epoch: 7, Revision: 1, Complete: true, Threads: threads,
		Nodes: []*pb.SnapshotNode{
			{Name: "node-0", Labels: map[string]string{"os": "linux"}}, {Name: "node-1", Labels: map[string]string{"os": "macos"}},
		},
		Stacks: []*pb.Stack{{}, {Frames: []uint32{0, 9}}, {Frames: []uint32{1, 2, 0, 4}}},
	}
}

// newPartialSnapshot has main in receive, two commands of which one hit, and an unreachable thread.
func newPartialSnapshot() *pb.Snapshot {
	snapshot := newSnapshot(newReceiver(1), newThread(2, pb.Activity_ACTIVITY_COMMAND), newThread(3, pb.Activity_ACTIVITY_COMMAND), newThread(4, 0))
	snapshot.Threads[0].Info, snapshot.Threads[0].Stack = &pb.ThreadInfo{Id: 1, Name: "main"}, mainStack
	snapshot.Threads[2].Hit = true
	snapshot.Threads[3].State, snapshot.Threads[3].Stack = pb.ThreadState_THREAD_STATE_UNREACHABLE, 0
	snapshot.Complete, snapshot.FocusThread = false, 3
	snapshot.Hits = []*pb.Hit{{Thread: 3, Reason: pb.HitReason_HIT_REASON_BREAKPOINT}}
	return snapshot
}

func listIDs(threads []*Thread) []uint32 {
	var ids []uint32
	for _, thread := range threads {
		ids = append(ids, thread.ID)
	}
	return ids
}

func TestFilterSelectsThreads(t *testing.T) {
	stop := NewStop(nil, testProgram, newPartialSnapshot())
	for text, expected := range map[string][]uint32{
		"":                               {1, 2, 3, 4},
		"2.c":                            {2},
		"2.c,mai":                        {1, 2},
		"name=src":                       nil,
		"name=s*.c":                      {2, 3, 4},
		"name=src/..c":                   nil,
		"node=node-1":                    {1, 3},
		"label=os=linux":                 {2, 4},
		"label=zone=*":                   nil,
		"activity=command,receive":       {1, 2, 3},
		"activity=command label=os=mac*": {3},
		"state=unreachable":              {4},
		"function=main":                  {1, 2, 3},
		"file=lib/*":                     {2, 3},
		"id=1,4":                         {1, 4},
		"hit":                            {3},
	} {
		filter, err := ParseFilter(text)
		require.NoError(t, err)
		require.Equal(t, expected, listIDs(stop.ListThreads(filter)), "filter %q", text)
	}
	_, err := ParseFilter("host=a")
	require.ErrorContains(t, err, `unknown key "host"`)
	_, err = ParseFilter("label=os")
	require.ErrorContains(t, err, "label=KEY=VALUE")
}

func TestDescriptionsNameLostThreads(t *testing.T) {
	snapshot := newPartialSnapshot()
	snapshot.Threads[3].State, snapshot.Nodes[0].State = pb.ThreadState_THREAD_STATE_LOST, pb.ThreadState_THREAD_STATE_LOST
	stop := NewStop(nil, testProgram, snapshot)
	require.Equal(t, "Paused on breakpoint; 1 thread lost (node-0)", stop.DescribeStop())
	require.Equal(t, "Paused: 1 lost", stop.FormatLabel())

	snapshot.Nodes[0].State = pb.ThreadState_THREAD_STATE_STOPPED
	require.Equal(t, "1 thread lost (recovering on node-0)", NewStop(nil, testProgram, snapshot).DescribeUnstoppedThreads())
}

func TestReportsDescribePartialStop(t *testing.T) {
	stop := NewStop(nil, testProgram, newPartialSnapshot())
	for line, expected := range map[string]string{
		"summary": `b-12, epoch 7, revision 1: Paused on breakpoint; 1 thread unreachable (node-0)
4 threads on 2 nodes: 2 command, 1 receive, 1 unreachable; at least 0 pending messages
`,
		"stacks": `2 threads [command, 1 hit]: 2 (src/2.c), 3 (src/3.c)
    compile_unit at lib/cc.star:2
    main at build.star:4

1 thread [receive]: 1 (main)
    main at build.star:9

1 thread [unreachable]: 4 (src/4.c)
`,
		"threads id=3,4": `ID  NAME     NODE    PENDING  POSITION
3   src/3.c  node-1  0        command in compile_unit at lib/cc.star:2 [hit]
4   src/4.c  node-0  0        unreachable
`,
		"stacks absent": "No thread matches \"absent\".\n",
	} {
		text, err := stop.RunReport(t.Context(), line)
		require.NoError(t, err)
		require.Equal(t, expected, text)
	}
	for line, expected := range map[string]string{
		"threads state=stoped":          `unknown value "stoped"; expected one of stopped, unconfirmed, unreachable, lost`,
		"stacks activity=receive,bogus": `unknown value "bogus"`,
		"timing x":                      "takes no arguments",
	} {
		_, err := stop.RunReport(t.Context(), line)
		require.ErrorContains(t, err, expected)
	}
	_, err := stop.RunReport(t.Context(), "frames")
	require.ErrorContains(t, err, "expected one of summary, stacks")
}

func TestStacksReportIsShortAndEscaped(t *testing.T) {
	var threads []*pb.SnapshotThread
	for id := range uint32(3712) {
		threads = append(threads, newThread(id+1, pb.Activity_ACTIVITY_COMMAND))
	}
	threads[0].Info.Name = "\x1b[2Jx\ny"
	text, err := NewStop(nil, testProgram, newSnapshot(threads...)).RunReport(t.Context(), "stacks")
	require.NoError(t, err)
	require.Contains(t, text, `3,712 threads [command]: 1 (\x1b[2Jx\ny), 2 (src/2.c), 3 (src/3.c), 4 (src/4.c) and 3,708 more`)
}

func TestWaitGraphFindsOnlyRealDeadlocks(t *testing.T) {
	running := func(id uint32) *pb.SnapshotThread { return newThread(id, pb.Activity_ACTIVITY_COMMAND) }
	awaitsMessage, unreachable, inFlight := newReceiver(2), newJoiner(2, 1), newSnapshot(newJoiner(1, 2), newReceiver(2))
	awaitsMessage.PendingCount, unreachable.State, inFlight.InFlightCount = 1, pb.ThreadState_THREAD_STATE_UNREACHABLE, 1
	for name, testCase := range map[string]struct {
		snapshot     *pb.Snapshot
		cycles       [][]uint32
		isDeadlocked bool
	}{
		"cycle behind a waiter":        {newSnapshot(newJoiner(1, 3), newJoiner(2, 3), newJoiner(3, 2)), [][]uint32{{2, 3}}, true},
		"cycle beside progress":        {newSnapshot(running(1), newJoiner(2, 3), newJoiner(3, 2), newJoiner(4, 4)), [][]uint32{{2, 3}, {4}}, false},
		"alternative can end":          {newSnapshot(newJoiner(1, 2, 3), newJoiner(2, 1), running(3)), nil, false},
		"alternative is blocked":       {newSnapshot(newJoiner(1, 2, 3), newReceiver(2), newJoiner(3, 1)), [][]uint32{{1, 3}}, true},
		"nobody sends":                 {newSnapshot(newJoiner(1, 2), newReceiver(2)), nil, true},
		"message is pending":           {newSnapshot(newJoiner(1, 2), awaitsMessage), nil, false},
		"envelope is in flight":        {inFlight, nil, false},
		"awaited thread has ended":     {newSnapshot(newJoiner(1, 9)), nil, false},
		"awaited thread is not paused": {newSnapshot(newJoiner(1, 2), unreachable), nil, false},
	} {
		graph := NewStop(nil, testProgram, testCase.snapshot).BuildWaitGraph()
		var cycles [][]uint32
		for _, cycle := range graph.Cycles {
			cycles = append(cycles, listIDs(cycle))
		}
		require.Equal(t, testCase.cycles, cycles, name)
		require.Equal(t, testCase.isDeadlocked, graph.IsDeadlocked, name)
	}
}

func TestWaitsReportNamesCyclesAndRoots(t *testing.T) {
	stop := NewStop(nil, testProgram, newSnapshot(newJoiner(1, 4), newJoiner(2, 3), newJoiner(3, 2), newReceiver(4)))
	text, err := stop.RunReport(t.Context(), "waits")
	require.NoError(t, err)
	require.Equal(t, `Deadlock: nothing can make progress. Every thread is blocked, and nothing is in flight.
Join cycle of 2 threads: 2 (src/2.c) -> 3 (src/3.c) -> 2 (src/2.c)
4 of 4 threads blocked until another thread acts
    join in compile_unit at lib/cc.star:2: 1 (src/1.c), 2 (src/2.c), 3 (src/3.c)
    receive in compile_unit at lib/cc.star:2: 4 (src/4.c)
Chains of waits end at:
    4 (src/4.c), receive in compile_unit at lib/cc.star:2; awaited by 1 (src/1.c)
`, text)
}

func TestWaitsReportMergesManyRoots(t *testing.T) {
	const endedThread = 999
	threads := []*pb.SnapshotThread{newJoiner(1, 2), newJoiner(2, endedThread)}
	for id := uint32(3); id < 200; id += 2 {
		threads = append(threads, newJoiner(id, id+1), newThread(id+1, pb.Activity_ACTIVITY_COMMAND))
	}
	text, err := NewStop(nil, testProgram, newSnapshot(threads...)).RunReport(t.Context(), "waits")
	require.NoError(t, err)
	require.Contains(t, text, "2 (src/2.c), join in compile_unit at lib/cc.star:2, about to wake; awaited by 1 (src/1.c)\n")
	require.Equal(t, waitRootLimit, strings.Count(text, "awaited by"))
	require.Contains(t, text, "    92 more threads, command in compile_unit at lib/cc.star:2: 18 (src/18.c), ")
}

func TestOnlyAStopThatNobodyAwaitsHasOnlyPropagatedFailures(t *testing.T) {
	propagated := &pb.Hit{Reason: pb.HitReason_HIT_REASON_FAILURE, Text: "join_thread: thread 2 (unit) on node-1 failed in attempt 2: fail: x"}
	root := &pb.Hit{Reason: pb.HitReason_HIT_REASON_FAILURE, Text: "join_thread: for parameter thread: got int, want Thread"}
	require.True(t, NewStop(nil, testProgram, &pb.Snapshot{Hits: []*pb.Hit{propagated}}).HasOnlyPropagatedFailures())
	for name, snapshot := range map[string]*pb.Snapshot{
		"no hit":         {},
		"root failure":   {Hits: []*pb.Hit{propagated, root}},
		"pause":          {Hits: []*pb.Hit{propagated}, PausedBy: "alice"},
		"cancelled step": {Hits: []*pb.Hit{propagated}, StepCancelled: true},
	} {
		require.False(t, NewStop(nil, testProgram, snapshot).HasOnlyPropagatedFailures(), name)
	}
}

func TestBuildScopeIsAnsweredLocally(t *testing.T) {
	stop := NewStop(nil, testProgram, newPartialSnapshot())
	root := Selector{Scope: ScopeBuild, Thread: 3}
	result, err := stop.InspectValue(t.Context(), root, 3, 1)
	require.NoError(t, err)
	require.Equal(t, "command in compile_unit at lib/cc.star:2 on node-1, spawned in main at build.star:7", result.Children[0].Value)

	result, err = stop.InspectValue(t.Context(), root.SelectChild(6), 0, 10)
	require.NoError(t, err)
	require.Equal(t, "not stopped", result.Variable.Name)
	require.Equal(t, "4 (src/4.c)", result.Children[0].Name)

	_, err = stop.InspectValue(t.Context(), root.SelectChild(99), 0, 10)
	require.ErrorContains(t, err, "out of range")
	_, err = stop.InspectValue(t.Context(), Selector{Scope: ScopeExpression, Thread: 4, Expression: "x"}, 0, 0)
	require.ErrorContains(t, err, "unreachable: node node-0")
}

func TestMarshalSnapshotOmitsWhatIsUnknown(t *testing.T) {
	snapshot := newPartialSnapshot()
	snapshot.Threads = []*pb.SnapshotThread{snapshot.Threads[0], snapshot.Threads[3]}
	document, err := NewStop(newFakePool(t), testProgram, snapshot).MarshalSnapshot(t.Context())
	require.NoError(t, err)
	require.JSONEq(t, `{"build": "b-12", "epoch": 7, "revision": 1, "complete": false, "messages": [], "threads": [
		{"id": 1, "name": "main", "node": "node-1", "state": "stopped", "activity": "receive", "hit": false, "attempt": 1,
		 "pending_count": 0, "frames": [{"function": "main", "file": "build.star", "line": 9}]},
		{"id": 4, "name": "src/4.c", "node": "node-0", "state": "unreachable", "frames": []}]}`, string(document))
}

func TestMarshalSnapshotKeepsTheHitOfAnUnreachableThread(t *testing.T) {
	snapshot := newPartialSnapshot()
	snapshot.Threads = []*pb.SnapshotThread{snapshot.Threads[3]}
	snapshot.Threads[0].Hit = true
	document, err := NewStop(newFakePool(t), testProgram, snapshot).MarshalSnapshot(t.Context())
	require.NoError(t, err)
	require.Contains(t, string(document), `"state":"unreachable","hit":true`)
}

func TestNumberThatNamesAnotherThreadIsRefused(t *testing.T) {
	snapshot := newSnapshot(newReceiver(2), newReceiver(3), newReceiver(4), newReceiver(5))
	for index, name := range []string{"3", "1234", "4", "other"} {
		snapshot.Threads[index].Info.Name = name
	}
	stop := NewStop(nil, testProgram, snapshot)
	for _, text := range []string{"2", "3", "1234"} {
		_, err := stop.FindThread(text)
		require.ErrorIs(t, err, ErrAmbiguousNumber, text)
	}
	for text, expected := range map[string]uint32{"@2": 2, "@3": 3, "4": 4, "5": 5} {
		thread, err := stop.FindThread(text)
		require.NoError(t, err)
		require.Equal(t, expected, thread.ID, text)
	}
}
