package membership

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport/transporttest"
)

const slowBuild, quickBuild ids.Build = 1, 2

func startSessionWithHandler(t *testing.T, handleFrame func(*Session, *pb.ControllerFrame)) *testController {
	pool := transporttest.NewPool(t)
	controller := startController(t, pool, "controller-0")
	agent := newTestAgent(t, pool, buildRecord("node-0", 1), controller.proxy.GetAddress())
	agent.config.HandleFrame = handleFrame
	runInBackground(t, agent.MaintainSessions)
	controller.waitForSessionCount(t, 1)
	return controller
}

func newReportFrame(build ids.Build, stackSize int) *pb.NodeFrame {
	shard := &pb.ShardReport{Threads: []*pb.ThreadReport{{Frames: make([]uint32, stackSize)}}}
	return &pb.NodeFrame{Build: build, Kind: &pb.NodeFrame_Report{Report: &pb.Report{Shards: []*pb.ShardReport{shard}}}}
}

func (c *testController) requireNextFrame(t *testing.T, expected ids.Build) {
	t.Helper()
	select {
	case frame := <-c.frames:
		require.Equal(t, expected, frame.Build)
	case <-time.After(30 * time.Second):
		t.Fatalf("timeout while waiting for a frame of build %d", expected)
	}
}

func TestBlockedHandlerDoesNotDelayTheDirectiveOfAnotherBuild(t *testing.T) {
	t.Parallel()
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	controller := startSessionWithHandler(t, func(session *Session, frame *pb.ControllerFrame) {
		if frame.Build == slowBuild {
			<-released
		}
		session.SendFrame(newReportFrame(frame.Build, 1))
	})
	controller.SendFrame(buildDirective(slowBuild), "node-0")
	controller.SendFrame(buildDirective(quickBuild), "node-0")
	controller.requireNextFrame(t, quickBuild)
	release()
	controller.requireNextFrame(t, slowBuild)
}

func TestLargeReportDoesNotDelayTheReportOfAnotherBuild(t *testing.T) {
	t.Parallel()
	controller := startSessionWithHandler(t, func(session *Session, _ *pb.ControllerFrame) {
		session.SendFrame(newReportFrame(slowBuild, maxControlReportSize))
		session.SendFrame(newReportFrame(quickBuild, 1))
	})
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	controller.beforeFrame.Store(new(func(frame *pb.NodeFrame) {
		if frame.Build == slowBuild {
			<-released
		}
	}))
	controller.SendFrame(buildDirective(slowBuild), "node-0")
	controller.requireNextFrame(t, quickBuild)
	release()
	controller.requireNextFrame(t, slowBuild)
}

func TestDispatcherBoundsItsPendingFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handled := make(chan *pb.ControllerFrame)
		dispatcher := newFrameDispatcher(func(frame *pb.ControllerFrame) { handled <- frame })
		dispatchedCount := 0
		go func() {
			for ; dispatchedCount <= maxPendingFrameCount; dispatchedCount++ {
				dispatcher.dispatchFrame(&pb.ControllerFrame{Term: ids.Term(dispatchedCount)})
			}
		}()
		synctest.Wait()
		require.Equal(t, maxPendingFrameCount, dispatchedCount)
		for term := range ids.Term(maxPendingFrameCount + 1) {
			require.Equal(t, term, (<-handled).Term)
		}
		dispatcher.waitForHandlers()
		require.Empty(t, dispatcher.backlogs)
	})
}
