package membership

import (
	"sync"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// maxPendingFrameCount bounds the frames of one link that have been read and not handled. At the limit, the link's reader waits.
const maxPendingFrameCount = 4096

// frameDispatcher handles the frames of one link: those of one build in order, and those of different builds concurrently.
// A build whose lock is held, or whose report is large, therefore delays neither another build nor a heartbeat.
type frameDispatcher struct {
	handleFrame func(*pb.ControllerFrame)
	// permits has an element for each pending frame.
	permits  chan struct{}
	handlers sync.WaitGroup

	mutex sync.Mutex
	// backlogs has a key for each build whose goroutine runs. The value holds the frames that it has yet to take.
	backlogs map[ids.Build][]*pb.ControllerFrame
}

func newFrameDispatcher(handleFrame func(*pb.ControllerFrame)) *frameDispatcher {
	return &frameDispatcher{handleFrame: handleFrame, permits: make(chan struct{}, maxPendingFrameCount), backlogs: map[ids.Build][]*pb.ControllerFrame{}}
}

// dispatchFrame must be called by the link's reader. That blocks in the poller next, so a new goroutine runs on its thread at once.
func (d *frameDispatcher) dispatchFrame(frame *pb.ControllerFrame) {
	d.permits <- struct{}{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	backlog, isRunning := d.backlogs[frame.Build]
	if d.backlogs[frame.Build] = append(backlog, frame); !isRunning {
		d.handlers.Go(func() { d.handleBacklog(frame.Build) })
	}
}

func (d *frameDispatcher) handleBacklog(build ids.Build) {
	for frames := d.takeBacklog(build); len(frames) > 0; frames = d.takeBacklog(build) {
		for _, frame := range frames {
			d.handleFrame(frame)
			<-d.permits
		}
	}
}

// takeBacklog removes the key of build if it returns no frame.
func (d *frameDispatcher) takeBacklog(build ids.Build) []*pb.ControllerFrame {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	frames := d.backlogs[build]
	if d.backlogs[build] = nil; len(frames) == 0 {
		delete(d.backlogs, build)
	}
	return frames
}

// waitForHandlers returns once all frames have been handled. No call of dispatchFrame may follow.
func (d *frameDispatcher) waitForHandlers() { d.handlers.Wait() }
