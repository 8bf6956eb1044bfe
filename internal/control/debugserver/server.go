// Package debugserver is the debug half of a build's coordinator. It adds debug sessions, breakpoints,
// inspection and saved state to an epoch.Coordinator.
//
// The coordinator's event loop owns a Server. A method that takes a context serves a client's request: it runs
// in the client's goroutine, passes events to the loop, and waits for conditions, each with a timeout (wait.go).
// Every other method runs in the loop, and leaves what it needs from the coordinator in Effects.
// All errors are gRPC status errors.
package debugserver

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/monotonic"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/eventloop"
	"allstop/internal/stop/epoch"
	"allstop/internal/stop/snapshot"
)

// Config describes one term of one build.
type Config struct {
	Record  *pb.BuildRecord
	Loop    *eventloop.Loop
	Threads *snapshot.ThreadTable
	// MaxStopDuration is the time after which a stop expires; 0 for no limit.
	MaxStopDuration time.Duration
	// MaxClientSilence is the time after which a silent session expires; 0 for presence.DefaultSilenceTimeout.
	MaxClientSilence time.Duration
}

// Effects is what the coordinator must carry out. The sessions have already been sent its events.
type Effects struct {
	epoch.Effects
	Frames []OutgoingFrame
	// Lines were held during a stop, and now join the build's log.
	Lines []*pb.LogLine
	// CancelReason, unless empty, ends the build as cancelled.
	CancelReason string
}

// OutgoingFrame is a frame to send, without its build and term.
type OutgoingFrame struct {
	Node  ids.Node
	Frame *pb.ControllerFrame
}

// Server serves DebugService for one term of one build.
type Server struct {
	// The coordinator passes the events of the all-stop protocol straight to the state machine.
	*epoch.Coordinator

	config Config
	// initialState is the one in config.Record.
	initialState *pb.DebugState
	loop         *eventloop.Loop
	threads      *snapshot.ThreadTable
	options      *pb.BuildOptions
	log          *slog.Logger
	effects      Effects
	// loadError fails every request if the saved state is unreadable.
	loadError   error
	finalStatus *pb.BuildStatus

	sessions         map[string]*session
	breakpoints      map[uint32]*activeBreakpoint
	lastBreakpointID uint32
	hitCountRequests []hitCountRequest
	// waitingRequestSize is the memory of the client's part of hitCountRequests.
	waitingRequestSize int
	// clientMessages are the unconfirmed messages of logpoints on the client, in the order of their arrival.
	clientMessages []*pb.HitCountRequest

	output    heldOutput
	requests  requestTable
	retention messageRetention
	// inspectionCounts holds the number of inspections in progress for each user.
	inspectionCounts map[string]int
	saver            saver
	// areStreamsHeld keeps all queued events from the sessions until the latest revision is saved. Their goroutines read it.
	areStreamsHeld atomic.Bool
}

// New returns a server that continues from the debug state in config.Record.
func New(config Config) *Server {
	record := config.Record
	s := &Server{
		config: config, loop: config.Loop, threads: config.Threads, options: record.Options, log: slog.With("build", record.Id, "term", record.Term),
		inspectionCounts: map[string]int{},
		requests:         newRequestTable(), saver: saver{wake: wakeup.NewSignal(), copySignal: wakeup.NewSignal()},
		output: heldOutput{isHolding: record.Term > 1}, retention: messageRetention{fetches: map[ids.Node]*messageFetch{}},
	}
	state, err := loadState(record)
	if err != nil {
		s.log.Error("cannot load the debug state", "error", err)
		s.loadError, state = status.Error(codes.FailedPrecondition, err.Error()), &pb.DebugState{Epoch: &pb.EpochState{}}
	}
	s.initialState = state
	s.restoreState(state)
	if err != nil {
		// Without the state it is unknown whether the build may run, so its nodes get no directive.
		s.EndBuild()
	}
	return s
}

// restoreState must precede all events.
func (s *Server) restoreState(state *pb.DebugState) {
	record := s.config.Record
	s.restoreSessions(state)
	s.output.publishedLineCounts, s.output.logpointSize = maps.Collect(maps.All(record.SavedLineCounts)), state.LogpointSize
	s.output.inheritedLineCounts = state.PublishedLineCounts
	s.saver.epochLimit = max(record.EpochLimit, state.EpochLimit)
	s.Coordinator = epoch.NewCoordinator(epoch.Config{
		Build: record.Id, Term: record.Term, EpochLimit: s.saver.epochLimit, State: state.Epoch,
		Breakpoints: s.mergeBreakpoints(), MaxStopDuration: s.config.MaxStopDuration, Threads: s.threads, TimestampOrigin: monotonic.GetOrigin(),
	}, time.Now())
}

// TakeEffects publishes the state machine's events, and returns the effects of all events since the last call.
func (s *Server) TakeEffects() Effects {
	s.answerHitCounts()
	s.effects.Effects = s.Coordinator.TakeEffects()
	for _, event := range s.effects.Events {
		s.publishEvent(event)
		s.scheduleSave()
	}
	if !s.IsStopped() && !s.IsTakingOver() {
		s.releaseOutput()
	}
	if s.isSaved(s.saver.stopVersion) {
		s.releaseStreams()
	}
	s.requests.retainRevision(s.GetRevision())
	s.endRetentionIfRunning()
	if epochLimit := s.GetRequiredEpochLimit(); epochLimit > s.saver.epochLimit {
		s.saver.epochLimit = epochLimit
		s.requestSave()
	}
	effects := s.effects
	s.effects = Effects{}
	return effects
}

func (s *Server) publishEvent(event *pb.DebugEvent) {
	if event.GetRunning() != 0 {
		s.releaseOutput()
	}
	if stopped := event.GetStopped(); stopped != nil {
		s.freezeLog()
		// PublishNs is 0 only in the first revision of an epoch, which no other goroutine has yet.
		if timing := stopped.Timing; timing.PublishNs == 0 {
			timing.PublishNs = max(time.Now().UnixNano()-timing.OpenUnixNs, 1)
			observeStop(stopped)
		}
		if stopped.Revision > 1 || !stopped.Complete {
			s.saver.stopVersion = s.requestSave()
			s.areStreamsHeld.Store(true)
		}
		s.enqueueLines(s.ListReportedHeldLines())
		if len(stopped.CutViolations) > 0 {
			cutViolationCounter.Inc()
			s.log.Error("the stop is not a consistent cut", "epoch", stopped.Epoch, "violations", stopped.CutViolations)
		}
	}
	s.broadcastEvent(event)
}

// GetDeadline returns the time at which HandleTimeout is due; zero if it is not.
func (s *Server) GetDeadline() time.Time {
	deadline := chooseEarlier(s.Coordinator.GetDeadline(), s.saver.dueTime)
	for _, session := range s.sessions {
		deadline = chooseEarlier(deadline, session.presence.GetDeadline())
	}
	return deadline
}

// HandleTimeout handles the deadlines that have passed.
func (s *Server) HandleTimeout(now time.Time) {
	s.Coordinator.HandleTimeout(now)
	if clearIfPassed(&s.saver.dueTime, now) {
		s.saver.wake.NotifyReceiver()
	}
	for _, session := range s.sessions {
		if reason := session.presence.Expire(now); reason != "" {
			s.log.Info("debug session expired", "user", session.saved.User, "reason", reason)
			s.abandonSession(session, reason)
		}
	}
}

// chooseEarlier takes the zero time for no deadline.
func chooseEarlier(left, right time.Time) time.Time {
	if left.IsZero() || !right.IsZero() && right.Before(left) {
		return right
	}
	return left
}

func clearIfPassed(deadline *time.Time, now time.Time) bool {
	if deadline.IsZero() || now.Before(*deadline) {
		return false
	}
	*deadline = time.Time{}
	return true
}

// HandleFrame takes ownership of a frame of this term, other than a report.
func (s *Server) HandleFrame(node ids.Node, frame *pb.NodeFrame, now time.Time) {
	switch kind := frame.Kind.(type) {
	case *pb.NodeFrame_StopRequest:
		s.HandleStopRequest(node, kind.StopRequest, now)
	case *pb.NodeFrame_StepBlocked:
		s.HandleStepBlocked(kind.StepBlocked, now)
	case *pb.NodeFrame_GateStatus:
		s.AddPassCounts(&pb.ShardEvents{Shard: uint32(ids.ClientShard), AnsweredPassCounts: kind.GateStatus.AnsweredPassCounts, SatisfiedPassCounts: kind.GateStatus.SatisfiedPassCounts})
		s.HandleGateStatus(node, kind.GateStatus, now)
	case *pb.NodeFrame_Response:
		s.handleResponse(node, kind.Response)
		s.advanceFetch(node, now)
	case *pb.NodeFrame_BreakpointStatus:
		s.publishBreakpointStatus(kind.BreakpointStatus)
	case *pb.NodeFrame_HitCountRequest:
		s.addHitCountRequest(node, kind.HitCountRequest)
	}
}

func (s *Server) sendFrame(node ids.Node, frame *pb.ControllerFrame) {
	s.effects.Frames = append(s.effects.Frames, OutgoingFrame{node, frame})
}

// FillStatus adds the debuggers, the stop and the reason for a wait to the status of a running build.
func (s *Server) FillStatus(result *pb.BuildStatus) {
	for _, session := range s.sessions {
		result.Debuggers = append(result.Debuggers, session.saved.User)
	}
	slices.Sort(result.Debuggers)
	result.Debuggers = slices.Compact(result.Debuggers)
	if revision := s.GetRevision(); revision != nil {
		result.State, result.Epoch, result.StopTimeUnixMs = pb.BuildState_BUILD_STATE_STOPPED, revision.Snapshot.Epoch, s.GetStopTime().UnixMilli()
		result.StoppedBy = cmp.Or(revision.Snapshot.PausedBy, s.GetHolder(), strings.Join(result.Debuggers, ", "))
	}
	if s.loadError != nil {
		result.WaitingReason = status.Convert(s.loadError).Message()
	} else if !s.IsStarted() {
		result.WaitingReason = "waiting for the debugger to start the build"
	}
}

// FinishSessions sends the last event to all sessions. EndBuild precedes it.
func (s *Server) FinishSessions(finalStatus *pb.BuildStatus) {
	s.finalStatus = finalStatus
	s.releaseStreams()
	s.broadcastEvent(s.describeState())
}

func (s *Server) hasEnded() bool { return s.GetPhase() == epoch.PhaseEnded }
