package debugserver

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/limits"
	"allstop/internal/pb"
)

const (
	// maxInspectionCount bounds the inspections that are in progress for one user; others wait.
	maxInspectionCount = 16
	// restartTimeout exceeds the time after which a silent node is declared dead.
	restartTimeout = 5 * time.Second
)

var errRevisionEnded = status.Error(codes.Aborted, "the revision was replaced or the build resumed")

// QueryThread reads values of a stopped thread. A thread whose spawn is in flight has none.
func (s *Server) QueryThread(ctx context.Context, user string, request *pb.QueryThreadRequest) (*pb.QueryResult, error) {
	if size := request.Query.SizeVT(); size == 0 || size > limits.QuerySize {
		return nil, status.Errorf(codes.InvalidArgument, "the query has %d bytes, expected 1 to %d", size, limits.QuerySize)
	}
	release, err := s.acquireInspectionSlot(ctx, user)
	if err != nil {
		return nil, err
	}
	defer release()
	for {
		inspection, revisionEnded, err := s.startQuery(ctx, request)
		if err != nil {
			return nil, err
		}
		if inspection == nil {
			return &pb.QueryResult{Variable: &pb.Variable{}}, nil
		}
		if err = s.waitForAnswer(ctx, inspection, revisionEnded); err == nil {
			return inspection.response.Query, nil
		}
		// A revision for the sake of another node does not concern this query.
		if status.Code(err) != codes.Aborted || !s.isThreadStopped(request.Epoch, request.Query.Thread) {
			return nil, err
		}
	}
}

// RestartThread restarts a thread from its checkpoint, at once or when the build next runs.
func (s *Server) RestartThread(ctx context.Context, user string, request *pb.RestartThreadRequest) error {
	restart, err := s.startRestart(ctx, request.Thread)
	if err != nil {
		return err
	}
	s.log.Info("thread restart requested", "user", user, "thread", request.Thread)
	answerContext, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	err = s.waitForAnswer(answerContext, restart, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests.removePending(restart)
	if status.Code(err) == codes.DeadlineExceeded && ctx.Err() == nil {
		return status.Errorf(codes.FailedPrecondition, "node %s did not confirm the restart of thread %d within %v", restart.node, request.Thread, restartTimeout)
	}
	return err
}

func (s *Server) startRestart(ctx context.Context, thread uint32) (*nodeRequest, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.WaitForTakeoverLocked(ctx); err != nil {
		return nil, err
	}
	if s.hasEndedLocked() {
		return nil, errBuildEnded
	}
	shard, found := s.host.FindThread(thread)
	if revision := s.machine.GetRevision(); !found && revision != nil {
		shard, found = revision.FindReportingShard(thread)
	}
	if !found {
		return nil, status.Errorf(codes.NotFound, "thread %d does not exist or has ended", thread)
	}
	node, found := s.machine.FindOwner(shard)
	if !found {
		return nil, status.Errorf(codes.FailedPrecondition, "thread %d is unreachable or lost, and recovers by itself", thread)
	}
	restart := &nodeRequest{node: node, request: &pb.NodeRequest{Kind: &pb.NodeRequest_RestartThread{RestartThread: thread}}, done: make(chan struct{})}
	s.sendRequestLocked(restart)
	return restart, nil
}

// startQuery returns no request for a thread that is on no node yet.
func (s *Server) startQuery(ctx context.Context, request *pb.QueryThreadRequest) (*nodeRequest, <-chan struct{}, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision, err := s.waitForRevisionLocked(ctx, request.Epoch)
	if err != nil {
		return nil, nil, err
	}
	id := request.Query.Thread
	thread := revision.FindThread(id)
	if thread == nil {
		return nil, nil, status.Errorf(codes.NotFound, "thread %d is not in epoch %d", id, revision.Snapshot.Epoch)
	}
	if thread.State != pb.ThreadState_THREAD_STATE_STOPPED {
		return nil, nil, status.Errorf(codes.FailedPrecondition, "thread %d is not stopped in epoch %d", id, revision.Snapshot.Epoch)
	}
	if _, found := revision.FindReportingShard(id); !found {
		return nil, nil, nil
	}
	inspection, err := s.inspectLocked(thread.Node, &pb.NodeRequest{Kind: &pb.NodeRequest_Query{Query: request.Query}}, 0)
	return inspection, s.requests.revisionEnded, err
}

func (s *Server) isThreadStopped(epoch uint64, thread uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.CheckEpoch(epoch) == nil && s.machine.GetRevision().FindThread(thread).GetState() == pb.ThreadState_THREAD_STATE_STOPPED
}

// acquireInspectionSlot bounds the work of one user, whatever the number of sessions.
func (s *Server) acquireInspectionSlot(ctx context.Context, user string) (release func(), err error) {
	s.mutex.Lock()
	slots := s.inspectionSlots[user]
	if slots == nil {
		slots = make(chan struct{}, maxInspectionCount)
		s.inspectionSlots[user] = slots
	}
	s.mutex.Unlock()
	ctx, cancel := limitWait(ctx, waitTimeout, "the other inspections of user "+user+" to finish")
	defer cancel()
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, getWaitError(ctx)
	}
}
