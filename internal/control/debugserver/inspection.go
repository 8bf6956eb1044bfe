package debugserver

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
	"allstop/internal/stop/snapshot"
)

const (
	// maxInspectionCount bounds the inspections that are in progress for one user; others wait.
	maxInspectionCount = 16
	// restartTimeout exceeds the time after which a silent node is declared dead.
	restartTimeout = 5 * time.Second
	// restartRetryDelay separates the requests to restart a thread that is being handed over.
	restartRetryDelay = 10 * time.Millisecond
)

var (
	errRevisionEnded  = status.Error(codes.Aborted, "the revision was replaced or the build resumed")
	errThreadIsMoving = status.Error(codes.FailedPrecondition, "the thread is changing its node; repeat the request")
)

// QueryThread reads values of a stopped thread. A thread whose spawn is in flight has none.
func (s *Server) QueryThread(ctx context.Context, user string, request *pb.QueryThreadRequest) (*pb.QueryResult, error) {
	if size := request.Query.SizeVT(); size == 0 || size > limits.QuerySize {
		return nil, status.Errorf(codes.InvalidArgument, "the query has %d bytes, expected 1 to %d", size, limits.QuerySize)
	}
	if err := s.beginInspection(ctx, user); err != nil {
		return nil, err
	}
	defer s.endInspection(user)
	// A new revision, such as one for another node's failure, drops the query. It is repeated while its thread stays stopped.
	for isRepeated := false; ; isRepeated = true {
		var inspection *nodeRequest
		err := s.runInStop(ctx, request.Epoch, func(revision *snapshot.Revision) (err error) {
			inspection, err = s.startQuery(revision, request.Query)
			return err
		})
		switch {
		case isRepeated && status.Code(err) == codes.FailedPrecondition:
			return nil, errRevisionEnded
		case err != nil:
			return nil, err
		case inspection == nil:
			return &pb.QueryResult{Variable: &pb.Variable{}}, nil
		}
		if response, err := s.waitForAnswer(ctx, inspection); !errors.Is(err, errRevisionEnded) {
			return response.GetQuery(), err
		}
	}
}

// startQuery returns no request for a thread that is on no node yet.
func (s *Server) startQuery(revision *snapshot.Revision, query *pb.Query) (*nodeRequest, error) {
	thread := revision.FindThread(ids.Thread(query.Thread))
	if thread == nil {
		return nil, status.Errorf(codes.NotFound, "thread %d is not in epoch %d", query.Thread, revision.Snapshot.Epoch)
	}
	if thread.State != pb.ThreadState_THREAD_STATE_STOPPED {
		return nil, status.Errorf(codes.FailedPrecondition, "thread %d is not stopped in epoch %d", query.Thread, revision.Snapshot.Epoch)
	}
	shard, found := revision.FindReportingShard(ids.Thread(query.Thread))
	if !found {
		return nil, nil
	}
	// If a thread is shown on the client, only its command is there. Its variables are on the node of its shard.
	node := revision.Shards[shard].Node
	if query.GetCommand() {
		node = thread.Node
	}
	return s.inspectNode(node, &pb.NodeRequest{Kind: &pb.NodeRequest_Query{Query: query}}, 0)
}

// RestartThread restarts a thread from its checkpoint, at once or when the build next runs.
func (s *Server) RestartThread(ctx context.Context, user string, request *pb.RestartThreadRequest) error {
	s.log.Info("thread restart requested", "user", user, "thread", request.Thread)
	for deadline := time.Now().Add(waitTimeout); ; {
		restart := &nodeRequest{request: &pb.NodeRequest{Kind: &pb.NodeRequest_RestartThread{RestartThread: request.Thread}}}
		err := s.requestRestart(ctx, request, restart)
		if !errors.Is(err, errThreadIsMoving) || time.Now().After(deadline) || !wakeup.SleepFor(ctx, restartRetryDelay) {
			return err
		}
	}
}

func (s *Server) requestRestart(ctx context.Context, request *pb.RestartThreadRequest, restart *nodeRequest) error {
	if err := s.runAfterTakeover(ctx, func() error { return s.sendToThreadOwner(ids.Thread(request.Thread), restart) }); err != nil {
		return err
	}
	defer s.loop.PostEvent(eventloop.Control, func() { s.requests.removePending(restart) })
	switch err := s.loop.WaitUntil(ctx, eventloop.Condition{IsMet: restart.isAnswered, Timeout: restartTimeout}); {
	case err == nil && restart.response.IsRetryable:
		return errThreadIsMoving
	case err == nil:
		return restart.getError()
	case status.Code(err) == codes.DeadlineExceeded && ctx.Err() == nil:
		return status.Errorf(codes.DeadlineExceeded, "node %s did not confirm the restart of thread %d within %v", restart.node, request.Thread, restartTimeout)
	default:
		return err
	}
}

func (s *Server) sendToThreadOwner(thread ids.Thread, request *nodeRequest) error {
	if s.hasEnded() {
		return errBuildEnded
	}
	shard, found := s.threads.FindThread(thread)
	if revision := s.GetRevision(); !found && revision != nil {
		shard, found = revision.FindReportingShard(thread)
	}
	if !found {
		return status.Errorf(codes.NotFound, "thread %d does not exist or has ended", thread)
	}
	if request.node, found = s.FindOwner(shard); !found {
		return status.Errorf(codes.FailedPrecondition, "thread %d is unreachable or lost, and recovers by itself", thread)
	}
	s.sendRequest(request)
	return nil
}

// beginInspection bounds the work of one user, whatever the number of sessions.
func (s *Server) beginInspection(ctx context.Context, user string) error {
	isBelowLimit := func() bool { return s.inspectionCounts[user] < maxInspectionCount }
	return s.runWhen(ctx, "the other inspections of user "+user+" to finish", isBelowLimit, func() error {
		s.inspectionCounts[user]++
		return nil
	})
}

func (s *Server) endInspection(user string) {
	s.loop.PostEvent(eventloop.Control, func() { s.inspectionCounts[user]-- })
}
