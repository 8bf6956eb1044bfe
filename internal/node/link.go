package node

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// maxStateFrameSize leaves space for the header of a session frame.
const maxStateFrameSize = transport.MaxLargeFrameSize - 1<<10

// coordinatorLink sends the frames of one build to its coordinator. The build's lock guards it.
//
// A broken session loses frames, and a new coordinator knows nothing. In both cases the coordinator asks for the
// node's whole state, and the node sends it again (beginResync).
type coordinatorLink struct {
	build    ids.Build
	nodeName ids.Node
	// session and term are those of the coordinator's last frame.
	session *membership.Session
	term    ids.Term
	// syncedSession is the session on which the present coordinator got the whole state, or nil. Events are
	// changes to that state, so they are sent on no other.
	syncedSession *membership.Session
	eventSequence uint64
	// hasCrashedThreads accompanies all events.
	hasCrashedThreads bool

	// fatalEvents is nil until failBuild.
	fatalEvents   *pb.BuildEvents
	lastRequestID uint64
	requests      map[uint64]pendingRequest
}

// pendingRequest is a request that the coordinator has not answered.
type pendingRequest struct {
	frame          *pb.NodeFrame
	handleResponse func(*pb.ControllerFrame)
}

func newCoordinatorLink(build ids.Build, nodeName ids.Node, firstSequence uint64) *coordinatorLink {
	return &coordinatorLink{build: build, nodeName: nodeName, eventSequence: firstSequence, lastRequestID: firstSequence, requests: map[uint64]pendingRequest{}}
}

// adoptSession follows the coordinator that has sent a frame with term on session.
func (l *coordinatorLink) adoptSession(session *membership.Session, term ids.Term) {
	if term > l.term {
		// The new coordinator may be on the same controller, and has yet to ask for the whole state.
		l.syncedSession = nil
	}
	l.session, l.term = session, term
}

func (l *coordinatorLink) isSynced() bool { return l.session == l.syncedSession }

// beginResync sends the link's own part of the whole state. The caller sends the rest before it releases the lock.
func (l *coordinatorLink) beginResync() {
	l.syncedSession = l.session
	for _, id := range slices.Sorted(maps.Keys(l.requests)) {
		l.sendFrame(l.requests[id].frame)
	}
	if l.fatalEvents != nil {
		l.sendEvents(proto.CloneOf(l.fatalEvents))
	}
}

func (l *coordinatorLink) sendFrame(frame *pb.NodeFrame) {
	// Only these frames grow with the number of threads. One that is too large would close the session of all builds.
	if frame.GetReport() != nil || slices.ContainsFunc(frame.GetEvents().GetShards(), (*pb.ShardEvents).GetFull) {
		if size := frame.SizeVT(); size >= maxStateFrameSize {
			l.failBuild(fmt.Errorf("the names, stacks and failures of the build's threads have %d bytes; the limit is %d", size, maxStateFrameSize))
			return
		}
	}
	if l.session != nil {
		l.session.SendFrame(&pb.NodeFrame{Build: l.build, Term: l.term, Kind: frame.Kind})
	}
}

func (l *coordinatorLink) sendEvents(events *pb.BuildEvents) {
	if l.isSynced() {
		l.eventSequence++
		events.Sequence, events.HasCrashedThreads = l.eventSequence, l.hasCrashedThreads
		l.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_Events{Events: events}})
	}
}

// sendRequest stores a new request id in id, a field of frame, and sends frame until it is answered.
func (l *coordinatorLink) sendRequest(frame *pb.NodeFrame, id *uint64, handleResponse func(*pb.ControllerFrame)) {
	l.lastRequestID++
	*id = l.lastRequestID
	l.requests[*id] = pendingRequest{frame, handleResponse}
	l.sendFrame(frame)
}

// cancelRequirements stops resending the requests of admitOnHost for shard id, which may later return with other needs.
func (l *coordinatorLink) cancelRequirements(id ids.Shard) {
	maps.DeleteFunc(l.requests, func(_ uint64, pending pendingRequest) bool {
		request := pending.frame.GetLeaseRequest()
		return request != nil && request.WaitingShard != nil && ids.Shard(*request.WaitingShard) == id
	})
}

func (l *coordinatorLink) dispatchResponse(id uint64, response *pb.ControllerFrame) {
	if request, isPending := l.requests[id]; isPending {
		delete(l.requests, id)
		request.handleResponse(response)
	}
}

// failBuild asks the coordinator to fail the whole build.
func (l *coordinatorLink) failBuild(err error) {
	slog.Error("build cannot continue", "build", l.build, "error", err)
	l.fatalEvents = &pb.BuildEvents{FatalError: fmt.Sprintf("on %s: %v", l.nodeName, err), IsStateLost: isStateLoss(err)}
	l.sendEvents(proto.CloneOf(l.fatalEvents))
}
