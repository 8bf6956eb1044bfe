// Package debugserver is the debug half of a build's coordinator. It drives an epoch.Coordinator with
// frames, timers and requests, and adds debug sessions, breakpoints, inspection and saved state.
//
// The server shares one mutex with the rest of the coordinator, so a build handles one event at a time. Nothing
// waits while holding it: a session that does not read, a silent node and Raft delay only the requests that need
// them, and each of those waits has a deadline (wait.go). All errors are gRPC status errors.
package debugserver

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/epoch"
	"allstop/internal/pb"
	"allstop/internal/snapshot"
	"allstop/internal/wakeup"
)

// Host is the rest of the coordinator. The server calls all methods but UpdateBuild with the mutex held.
type Host interface {
	// SendFrame sets the build and term. It never blocks.
	SendFrame(node string, frame *pb.ControllerFrame)
	// SendDirectives sends the directives of one transition. It never blocks.
	SendDirectives(directives []epoch.NodeDirective)
	// PingNode exchanges an empty frame with the node on its control link. It never blocks.
	PingNode(node string)
	// UpdateBuild sets the build and term, and retries until the update is applied or refused.
	UpdateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error)
	// ListThreads returns the threads last known to be alive in the shard, or in transit from it.
	ListThreads(shard uint32) []*pb.ThreadInfo
	FindThread(id uint32) (shard uint32, found bool)
	// AppendLines adds lines to the build's log. The host passes them to SendLinesLocked once they are saved.
	AppendLines(lines []*pb.LogLine)
	// FlushLines has the log saved at once, and returns the lines that are not saved yet.
	FlushLines() []*pb.LogLine
	// HandleStateChange signals that GetStateLocked has changed. It never blocks.
	HandleStateChange()
	// CancelBuild ends the build as cancelled, for the given reason. It never blocks.
	CancelBuild(reason string)
}

// Config describes one term of one build.
type Config struct {
	Record *pb.BuildRecord
	Host   Host
	// Mutex guards the server and the host. A method whose name ends in Locked needs it held.
	Mutex *sync.Mutex
	// MaxStopDuration is the time after which a stop ends by itself; 0 for no limit.
	MaxStopDuration time.Duration
	// RecordStopExpiry, unless nil, runs without the mutex when a stop reaches MaxStopDuration. The build resumes once it has succeeded.
	RecordStopExpiry func() error
	// ObserveEvent, unless nil, sees each event of the state machine after the sessions have. It runs with the mutex held.
	ObserveEvent func(*pb.DebugEvent)
}

// State is the debugger's part of a build's status.
type State struct {
	Stopped       bool
	Epoch         uint64
	StoppedBy     string
	StopTime      time.Time
	Debuggers     []string
	WaitingReason string
}

// Server serves DebugService for one term of one build.
type Server struct {
	host             Host
	term             uint64
	log              *slog.Logger
	observeEvent     func(*pb.DebugEvent)
	recordStopExpiry func() error
	// closed is closed with closeError set, when the server stops serving.
	closed chan struct{}

	mutex      *sync.Mutex
	closeError error
	machine    *epoch.Coordinator
	// changed is closed and replaced when a condition of waitUntilLocked may have become true.
	changed  chan struct{}
	timer    *time.Timer
	deadline time.Time
	// expiredDeadline is that of the last stop for which expireStop was started.
	expiredDeadline time.Time
	// phase and broadcastDuration describe the last transition whose effects were executed.
	phase             epoch.Phase
	broadcastDuration time.Duration
	finalStatus       *pb.BuildStatus

	sessions         map[string]*session
	launchSession    string // the session that main waits for
	options          *pb.BuildOptions
	breakpoints      map[uint32]*activeBreakpoint
	lastBreakpointID uint32
	hitCountAnswers  map[string]*answerHistory

	output          outputGate
	requests        requestTable
	inspectionSlots map[string]chan struct{}
	saver           saver
}

// New returns a server that continues from the debug state in config.Record.
func New(config Config) *Server {
	record := config.Record
	s := &Server{
		host: config.Host, mutex: config.Mutex, term: record.Term, log: slog.With("build", record.Id, "term", record.Term),
		observeEvent: config.ObserveEvent, recordStopExpiry: config.RecordStopExpiry,
		closed: make(chan struct{}), changed: make(chan struct{}),
		sessions: map[string]*session{}, launchSession: record.Options.GetDebugSession(), options: record.Options,
		hitCountAnswers: map[string]*answerHistory{}, inspectionSlots: map[string]chan struct{}{},
		requests: newRequestTable(), saver: saver{wake: wakeup.NewSignal(), epochLimit: record.EpochLimit},
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := loadState(record)
	if err != nil {
		// Without the state it is unknown whether the build may run, so its nodes stay as they are.
		s.log.Error("cannot load the debug state", "error", err)
		s.closeError = status.Error(codes.FailedPrecondition, err.Error())
		close(s.closed)
		state = &pb.DebugState{Epoch: &pb.EpochState{}}
	}
	s.restoreSessionsLocked(state)
	s.output = newOutputGate(state, record.Term)
	s.machine = epoch.NewCoordinator(epoch.Config{
		Build: record.Id, Term: record.Term, EpochLimit: record.EpochLimit, State: state.Epoch,
		Breakpoints: s.mergeBreakpointsLocked(), MaxStopDuration: config.MaxStopDuration,
		ListThreads: config.Host.ListThreads,
	}, time.Now())
	s.phase = s.machine.GetPhase()
	s.timer = time.AfterFunc(time.Hour, s.handleTimeout)
	s.timer.Stop()
	return s
}

// RunStateSaver saves the debug state until ctx ends. Afterwards every call fails with UNAVAILABLE.
func (s *Server) RunStateSaver(ctx context.Context) {
	s.runSaver(ctx)
	<-ctx.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked()
}

// SetTopologyLocked makes the owners in shards[i].current the nodes of the build.
func (s *Server) SetTopologyLocked(shards []*pb.Shard, nodes []*pb.NodeStatus) {
	s.applyEventLocked(func(now time.Time) {
		s.machine.SetTopology(shards, nodes, now)
		s.signalChangeLocked()
	})
}

// HandleSessionStartLocked repeats the node's directive and requests. SetTopologyLocked must already have given
// the incarnation of the new node session.
func (s *Server) HandleSessionStartLocked(node string) {
	s.applyEventLocked(func(now time.Time) {
		s.machine.HandleSessionStart(node, now)
		s.flushLocked()
		s.repeatRequestsLocked(node)
	})
}

// HandleReportLocked takes a report of this term whose log lines have been admitted.
func (s *Server) HandleReportLocked(node string, report *snapshot.Report) {
	s.applyEventLocked(func(now time.Time) { s.machine.HandleReport(node, report, now) })
}

// HandleShardStateLocked notes that the thread table has the whole state of the shard, and that its lines have been admitted.
func (s *Server) HandleShardStateLocked(shard uint32) {
	s.applyEventLocked(func(now time.Time) { s.machine.HandleShardState(shard, now) })
}

// HandleFrameLocked takes ownership of a frame other than a report.
func (s *Server) HandleFrameLocked(node string, frame *pb.NodeFrame) {
	s.applyEventLocked(func(now time.Time) {
		if frame.Term > s.term {
			s.closeLocked()
		}
		if frame.Term != s.term {
			return
		}
		switch kind := frame.Kind.(type) {
		case *pb.NodeFrame_StopRequest:
			s.machine.HandleStopRequest(node, kind.StopRequest, now)
		case *pb.NodeFrame_StepBlocked:
			s.machine.HandleStepBlocked(kind.StepBlocked, now)
		case *pb.NodeFrame_GateStatus:
			s.machine.HandleGateStatus(node, kind.GateStatus, now)
			s.signalChangeLocked()
		case *pb.NodeFrame_Response:
			s.handleResponseLocked(node, kind.Response)
		case *pb.NodeFrame_HitCountRequest:
			s.answerHitCountLocked(node, kind.HitCountRequest)
		}
	})
}

// IsStoppedLocked reports whether a stop is published.
func (s *Server) IsStoppedLocked() bool { return s.machine.GetPhase() == epoch.PhaseStopped }

// GetStateLocked returns the debugger's part of the build's status.
func (s *Server) GetStateLocked() State {
	state := State{Debuggers: s.listDebuggersLocked()}
	if revision := s.machine.GetRevision(); revision != nil {
		state.Stopped, state.Epoch, state.StopTime = true, revision.Snapshot.Epoch, s.machine.GetStopTime()
		state.StoppedBy = revision.Snapshot.PausedBy
		if state.StoppedBy == "" {
			state.StoppedBy = s.machine.GetHolder()
		}
		if state.StoppedBy == "" {
			state.StoppedBy = strings.Join(state.Debuggers, ", ")
		}
	}
	if status.Code(s.closeError) == codes.FailedPrecondition {
		state.WaitingReason = status.Convert(s.closeError).Message()
	} else if !s.machine.IsStarted() {
		state.WaitingReason = "waiting for the debugger to start the build"
	}
	return state
}

// PrepareEndLocked releases the held log lines and opens no more epochs.
func (s *Server) PrepareEndLocked() {
	s.machine.EndBuild()
	s.releaseOutputLocked()
	s.flushLocked()
}

// FinishSessionsLocked sends the last event to all sessions. PrepareEndLocked precedes it.
func (s *Server) FinishSessionsLocked(finalStatus *pb.BuildStatus) {
	s.finalStatus = finalStatus
	s.broadcastLocked(s.describeStateLocked())
}

func (s *Server) handleTimeout() {
	s.applyEvent(func(now time.Time) {
		deadline := s.machine.GetDeadline()
		isStopExpired := s.machine.GetPhase() == epoch.PhaseStopped && !deadline.IsZero() && !now.Before(deadline)
		if !isStopExpired || s.recordStopExpiry == nil {
			s.deadline = time.Time{}
			s.machine.HandleTimeout(now)
		} else if !deadline.Equal(s.expiredDeadline) {
			s.expiredDeadline = deadline
			go s.expireStop(deadline)
		}
	})
}

// expireStop records the expiry and then ends the stop with this deadline, unless a user has. No client waits for
// this resume, so it can wait for its record, and a crash cannot leave it unexplained.
func (s *Server) expireStop(deadline time.Time) {
	if err := s.recordStopExpiry(); err != nil {
		s.log.Warn("cannot record the expiry of the stop, so the build stays stopped", "error", err)
		return
	}
	s.applyEvent(func(now time.Time) {
		if !s.machine.GetDeadline().Equal(deadline) {
			return
		}
		if now.Before(deadline) {
			now = deadline // The wall clock was set back.
		}
		s.machine.HandleTimeout(now)
	})
}

func (s *Server) applyEvent(handle func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyEventLocked(handle)
}

// applyEventLocked runs handle, which gives the state machine an event, and executes the effects.
func (s *Server) applyEventLocked(handle func(now time.Time)) {
	if s.closeError == nil {
		handle(time.Now())
		s.flushLocked()
	}
}

// flushLocked executes the state machine's effects.
func (s *Server) flushLocked() {
	effects := s.machine.TakeEffects()
	if s.closeError != nil {
		return
	}
	start := time.Now()
	s.host.SendDirectives(effects.Directives)
	for _, node := range effects.Pings {
		s.host.PingNode(node)
	}
	phase, previousPhase := s.machine.GetPhase(), s.phase
	s.phase = phase
	if phase == epoch.PhaseStopping && previousPhase != phase {
		s.broadcastDuration = time.Since(start)
	}
	for _, event := range effects.Events {
		s.publishEventLocked(event)
	}
	if phase != epoch.PhaseStopped && !s.machine.IsTakingOver() {
		s.releaseOutputLocked()
	}
	if phase != previousPhase || len(effects.Events) > 0 {
		s.requests.retainRevision(s.machine.GetRevision())
		s.signalChangeLocked()
		s.host.HandleStateChange()
	}
	if len(effects.Events) > 0 {
		s.markChangedLocked()
	}
	if s.machine.GetRequiredEpochLimit() > s.saver.epochLimit {
		s.saver.requestUrgentSave()
	}
	if deadline := s.machine.GetDeadline(); !deadline.Equal(s.deadline) {
		s.deadline = deadline
		s.timer.Stop()
		if !deadline.IsZero() {
			s.timer.Reset(time.Until(deadline))
		}
	}
}

func (s *Server) publishEventLocked(event *pb.DebugEvent) {
	if stopped := event.GetStopped(); stopped != nil {
		// Only the first publication of an epoch lacks this duration, and no other goroutine has the snapshot yet.
		if timing := stopped.Timing; timing.PublishNs == 0 {
			s.releaseOutputLocked()
			s.SendLinesLocked(s.host.FlushLines())
			timing.BroadcastNs, timing.PublishNs = int64(s.broadcastDuration), max(time.Now().UnixNano()-timing.OpenUnixNs, 1)
			observeStop(stopped)
		}
		s.output.closed = true
		if len(stopped.CutViolations) > 0 {
			cutViolationCounter.Inc()
			s.log.Error("the stop is not a consistent cut", "epoch", stopped.Epoch, "violations", stopped.CutViolations)
		}
	}
	s.broadcastLocked(event)
	if s.observeEvent != nil {
		s.observeEvent(event)
	}
}

func (s *Server) closeLocked() {
	if s.closeError != nil {
		return
	}
	s.closeError = status.Error(codes.Unavailable, "this controller no longer coordinates the build")
	close(s.closed)
	s.timer.Stop()
	for _, session := range s.sessions {
		session.cancelExpiry()
	}
}

func (s *Server) listDebuggersLocked() []string {
	var users []string
	for _, session := range s.sessions {
		users = append(users, session.saved.User)
	}
	slices.Sort(users)
	return slices.Compact(users)
}
