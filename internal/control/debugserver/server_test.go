package debugserver_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/stop/epoch"
)

func (h *harness) setBreakpoints(session string, breakpoints ...*pb.Breakpoint) ([]uint32, error) {
	response, err := h.server.SetBreakpoints(h.t.Context(), "ada", &pb.SetBreakpointsRequest{Session: session, Breakpoints: breakpoints})
	return response.GetIds(), err
}

func (h *harness) listMessages(revision uint32) (messages []*pb.PendingMessage, err error) {
	err = h.server.ListMessages(h.t.Context(), "ada", &pb.ListMessagesRequest{Revision: revision}, func(list *pb.MessageList) error {
		messages = append(messages, list.Messages...)
		return nil
	})
	return messages, err
}

func (h *harness) queryLocals(thread uint32) (string, error) {
	result, err := h.server.QueryThread(h.t.Context(), "ada", &pb.QueryThreadRequest{Query: &pb.Query{Thread: thread, Root: &pb.Query_Locals{Locals: true}}})
	return result.GetVariable().GetValue(), err
}

func (h *harness) resumeBuild() {
	require.NoError(h.t, h.server.Resume(h.t.Context(), "ada", &pb.ResumeRequest{}))
}

func TestUndebuggedBuildWritesNothingToRaft(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		time.Sleep(time.Hour)
		h.startNextTerm()
		h.requireGates(epoch.GateOpen)
		require.Zero(t, h.writeCount)
		require.EqualValues(t, 1, h.pauseBuild().Epoch)
	})
}

func TestHitIsPublishedWhileRaftStalls(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		h.modifyState(func() { h.raftStalled = make(chan struct{}) })
		h.hitBuiltin(0)
		require.Equal(t, []string{"running 0", "summary 1.1", "stopped 1.1"}, a.readEvents())

		resumed := startCall(func() error { return h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{Session: "a", Epoch: 1}) })
		h.requireGates(epoch.GateOpen)
		require.Empty(t, resumed, "a resume returns only once a successor would honour it")
		close(h.raftStalled)
		require.NoError(t, <-resumed)
	})
}

func TestSessionsShareEpochsAndOwnBreakpoints(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a, b := h.attachSession("ada", "a"), h.attachSession("bob", "b")
		first, second := &pb.Breakpoint{File: "build.star", Line: 3}, &pb.Breakpoint{Function: "main"}
		ids, err := h.setBreakpoints("a", first)
		require.NoError(t, err)
		laterIDs, err := h.setBreakpoints("a", second, first)
		require.NoError(t, err)
		require.Equal(t, ids[0], laterIDs[1], "an unchanged breakpoint keeps its id")
		require.Len(t, h.nodes[1].breakpoints.Breakpoints, 2)
		_, err = h.setBreakpoints("b", first)
		requireCode(t, codes.PermissionDenied, err)

		h.hitBuiltin(0)
		require.NoError(t, h.server.Detach(t.Context(), "ada", &pb.DetachRequest{Session: "a"}))
		h.requireGates(epoch.GateClosed)
		require.Equal(t, []string{"running 0", "summary 1.1", "stopped 1.1"}, a.readEvents())
		require.NoError(t, <-a.result)

		requireCode(t, codes.FailedPrecondition, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{Epoch: 7}))
		h.resumeBuild()
		require.Equal(t, []string{"running 0", "summary 1.1", "stopped 1.1", "running 1", "ada resumed the build, which ended epoch 1."}, b.readEvents())
		require.Empty(t, h.nodes[1].breakpoints.Breakpoints)
	})
}

func TestLastDetachResumesUnlessHeld(t *testing.T) {
	for _, hold := range []string{"none", "stay_stopped", "pause"} {
		runTest(t, nil, func(t *testing.T, h *harness) {
			h.attachSession("ada", "a")
			h.hitBuiltin(1)
			if hold == "pause" {
				require.EqualValues(t, 1, h.pauseBuild().Epoch)
			}
			require.NoError(t, h.server.Detach(t.Context(), "ada", &pb.DetachRequest{Session: "a", StayStopped: hold == "stay_stopped"}))
			if hold != "none" {
				h.startNextTerm()
				time.Sleep(time.Hour)
				h.requireGates(epoch.GateClosed)
				require.Equal(t, "ada", h.getState().StoppedBy)
				h.resumeBuild()
			}
			h.requireGates(epoch.GateOpen)
			require.False(t, h.nodes[0].breakpoints.Attached)
		})
	}
}

func TestVanishedSessionHasFiveMinutesToReturn(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a").disconnect()
		h.hitBuiltin(0)
		time.Sleep(4 * time.Minute)
		a := h.attachSession("ada", "a")
		time.Sleep(time.Hour)
		require.Equal(t, []string{"stopped 1.1"}, a.readEvents())
		a.disconnect()
		time.Sleep(5*time.Minute - time.Second)
		h.requireGates(epoch.GateClosed)
		time.Sleep(2 * time.Second)
		h.requireGates(epoch.GateOpen)
	})
}

func TestLaunchedBuildWaitsForItsSession(t *testing.T) {
	runTest(t, &pb.BuildOptions{DebugSession: "a"}, func(t *testing.T, h *harness) {
		h.attachSession("bob", "b")
		require.NoError(t, h.server.Start(t.Context(), "bob", &pb.SessionRequest{Session: "b"}))
		h.pauseBuild()
		h.resumeBuild()
		h.startNextTerm()
		h.attachSession("ada", "a")
		_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main"})
		require.NoError(t, err)
		h.requireGates(epoch.GateClosed)
		require.Contains(t, h.getState().WaitingReason, "waiting for the debugger")

		require.NoError(t, h.server.Start(t.Context(), "ada", &pb.SessionRequest{Session: "a"}))
		h.requireGates(epoch.GateOpen)
		require.Len(t, h.nodes[0].breakpoints.Breakpoints, 1)
	})
	runTest(t, &pb.BuildOptions{DebugSession: "a"}, func(_ *testing.T, h *harness) {
		time.Sleep(119 * time.Minute)
		h.requireGates(epoch.GateClosed)
		time.Sleep(2 * time.Minute)
		h.requireGates(epoch.GateOpen)
	})
}

func TestSetBreakpointsWaitsForReachableNodes(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		h.modifyState(func() { h.nodes[1].silent = true })
		result := startCall(func() error {
			_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main"})
			return err
		})
		require.Empty(t, result)
		h.statuses[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
		h.applyTopology()
		require.NoError(t, <-result)

		h.modifyState(func() { h.nodes[1].silent = false })
		h.startNodeSession("node-1")
		require.Len(t, h.nodes[1].breakpoints.Breakpoints, 1)
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		requireCode(t, codes.InvalidArgument, <-h.attachSession("ada", "").result)
		for index := range limits.DebugSessionCount {
			h.attachSession("ada", fmt.Sprint(index))
		}
		requireCode(t, codes.ResourceExhausted, <-h.attachSession("ada", "excess").result)
		for _, breakpoint := range []*pb.Breakpoint{
			{File: "build.star"}, {Function: "main", HitCondition: "often"}, {Function: strings.Repeat("f", limits.BreakpointSetSize)},
		} {
			_, err := h.setBreakpoints("0", breakpoint)
			requireCode(t, codes.InvalidArgument, err)
		}
		_, err := h.setBreakpoints("unknown")
		requireCode(t, codes.NotFound, err)
		_, err = h.server.GetSnapshot(t.Context())
		requireCode(t, codes.FailedPrecondition, err)
		_, err = h.server.QueryThread(t.Context(), "ada", &pb.QueryThreadRequest{})
		requireCode(t, codes.InvalidArgument, err)
		requireCode(t, codes.InvalidArgument, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{StepThread: 1}))
		requireCode(t, codes.NotFound, h.server.RestartThread(t.Context(), "ada", &pb.RestartThreadRequest{Thread: 3}))
		h.requireGates(epoch.GateOpen)
	})
}

func TestHitCountSpansNodesAndIgnoresRepeatedRequests(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", HitCondition: "2"})
		require.NoError(t, err)
		h.modifyState(func() {
			for _, node := range []int{0, 0, 1} {
				h.sendToServer(node, &pb.NodeFrame{Kind: &pb.NodeFrame_HitCountRequest{HitCountRequest: &pb.HitCountRequest{Id: 1, BreakpointId: ids[0], Shard: uint32(node), Ordinal: 1}}})
			}
		})
		require.Equal(t, []bool{false, false}, h.nodes[0].hitAnswers)
		require.Equal(t, []bool{true}, h.nodes[1].hitAnswers)
	})
}

func TestOutputWaitsForResume(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		ids, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main", LogMessage: "x"})
		require.NoError(t, err)
		h.admitLines([]*pb.LogLine{{Sequence: 1}})
		h.pauseBuild()
		h.admitLines([]*pb.LogLine{{Sequence: 2, LogpointId: ids[0], Text: []byte("x")}, {Sequence: 3}})
		require.Equal(t, []string{"running 0", "lines to 1", "summary 1.1", "stopped 1.1"}, a.readEvents())
		require.Len(t, h.lines, 1)
		require.NoError(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{Session: "a"}))
		h.saveLines()
		require.Equal(t, []string{"running 1", "logpoint x, lines to 3"}, a.readEvents())
	})
}

func TestInspectionsAreCachedUntilResume(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.pauseBuild()
		for range 2 {
			value, err := h.queryLocals(2)
			require.NoError(t, err)
			require.Equal(t, "answer 1", value)
			messages, err := h.listMessages(1)
			require.NoError(t, err)
			require.Len(t, messages, 2)
		}
		require.Equal(t, 2, h.nodes[1].requestCount)
		h.resumeBuild()
		h.pauseBuild()
		value, err := h.queryLocals(2)
		require.NoError(t, err)
		require.Equal(t, "answer 3", value)
	})
}

func TestInspectionOfSilentNode(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.pauseBuild()
		h.modifyState(func() { h.nodes[0].silent, h.nodes[1].silent = true, true })
		queried := startCall(func() error {
			_, err := h.queryLocals(1)
			return err
		})
		listed := startCall(func() error {
			_, err := h.listMessages(1)
			return err
		})
		h.statuses[1].Health = pb.NodeHealth_NODE_HEALTH_UNREACHABLE
		h.applyTopology()
		requireCode(t, codes.Aborted, <-listed)

		h.modifyState(func() { h.nodes[0].silent = false })
		h.startNodeSession("node-0")
		require.NoError(t, <-queried, "a request is repeated on a new node session")
		messages, err := h.listMessages(2)
		require.NoError(t, err)
		require.Len(t, messages, 1)
		_, err = h.queryLocals(2)
		requireCode(t, codes.FailedPrecondition, err)
	})
}

func TestRestartThreadReachesOwner(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		require.NoError(t, h.server.RestartThread(t.Context(), "ada", &pb.RestartThreadRequest{Thread: 2}))
		require.Equal(t, 1, h.nodes[1].requestCount)
		h.modifyState(func() { h.nodes[1].silent = true })
		err := h.server.RestartThread(t.Context(), "ada", &pb.RestartThreadRequest{Thread: 2})
		require.ErrorContains(t, err, "node-1 did not confirm")
		requireCode(t, codes.DeadlineExceeded, err)
	})
}

func TestSessionThatDoesNotReadDelaysNoOtherSession(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		slow, fast := h.attachSession("ada", "slow"), h.attachSession("ada", "fast")
		text, readCount := make([]byte, 1<<20), 0
		for sequence := range uint64(40) {
			h.admitLines([]*pb.LogLine{{Sequence: sequence + 1, Text: text}})
			readCount += len(fast.readEvents())
		}
		require.Equal(t, 41, readCount)
		h.hitBuiltin(0)
		require.Equal(t, []string{"summary 1.1", "stopped 1.1"}, fast.readEvents())
		events := slow.readEvents()
		require.Less(t, len(events), 20)
		require.Equal(t, "omitted lines", events[1])
		require.Equal(t, "stopped 1.1", events[len(events)-1])
	})
}

func TestStopSurvivesFailover(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		old := h.attachSession("ada", "a")
		_, err := h.setBreakpoints("a", &pb.Breakpoint{Function: "main"})
		require.NoError(t, err)
		h.admitLines([]*pb.LogLine{{Sequence: 1}})
		h.hitBuiltin(0)
		before, err := h.server.GetSnapshot(t.Context())
		require.NoError(t, err)
		time.Sleep(time.Second)

		h.startNextTerm(newLines(0, 2)...)
		old.readEvents()
		requireCode(t, codes.Unavailable, <-old.result)
		require.Len(t, h.lines, 1, "the log is as it was at the stop")
		require.Equal(t, []string{"stopped 1.1"}, h.attachSession("ada", "a").readEvents())
		after, err := h.server.GetSnapshot(t.Context())
		require.NoError(t, err)
		require.True(t, proto.Equal(before, after), "before: %v\nafter: %v", before, after)

		h.resumeBuild()
		h.startNextTerm()
		h.requireGates(epoch.GateOpen)
		require.Len(t, h.nodes[0].breakpoints.Breakpoints, 1)
	})
}

func TestUnknownStateFormatIsRefused(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		h.pauseBuild()
		time.Sleep(time.Second)
		h.modifyState(func() { h.record.DebugState, _ = proto.Marshal(&pb.DebugState{FormatVersion: 2}) })
		h.startNextTerm()
		require.ErrorContains(t, h.server.Resume(t.Context(), "ada", &pb.ResumeRequest{}), "format version 2")
		require.Contains(t, h.getState().WaitingReason, "format version 2")
		h.requireGates(epoch.GateClosed)
	})
}

func TestEndReachesSessionsAfterServerCloses(t *testing.T) {
	runTest(t, nil, func(t *testing.T, h *harness) {
		a := h.attachSession("ada", "a")
		h.pauseBuild()
		h.admitLines([]*pb.LogLine{{Sequence: 1}})
		h.loop.RunEvent(h.server.EndBuild)
		h.saveLines()
		_, err := h.server.Pause(t.Context(), "ada", &pb.SessionRequest{})
		requireCode(t, codes.FailedPrecondition, err)
		h.loop.RunEvent(func() { h.server.FinishSessions(&pb.BuildStatus{}) })
		h.cancel()
		require.Equal(t, []string{"running 0", "summary 1.1", "stopped 1.1", "lines to 1", "ended"}, a.readEvents())
		require.NoError(t, <-a.result)
	})
}
