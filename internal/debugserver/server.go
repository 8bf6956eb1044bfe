// Package debugserver is the debug half of a build's coordinator. It drives an epoch.Coordinator with
// frames, timers and requests, and adds debug sessions, breakpoints, inspection and saved state.
//
// One mutex guards everything, and nothing waits while holding it: a session that does not read, a
// silent node and Raft delay only the requests that need them. All errors are gRPC status errors.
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

// Host is the rest of the coordinator. The server calls all methods but UpdateBuild with its mutex held.
type Host interface {
	// SendFrame sets the build and term. It never blocks.
	SendFrame(node string, frame *pb.ControllerFrame)
	// SendDirectives sends the directives of one transition. It never blocks.
	SendDirectives(directives []epoch.NodeDirective)
	// UpdateBuild sets the build and term, and retries until the update is applied or refused.
	UpdateBuild(ctx context.Context, update *pb.BuildUpdate) (*pb.BuildRecord, error)
	// ListThreads returns the threads last known to be alive in the shard, or in transit from it.
	ListThreads(shard uint32) []*pb.ThreadInfo
	// HasThreadList reports whether the shard has sent its whole state in this term.
	HasThreadList(shard uint32) bool
	// GetEmptyState returns the last passive state without threads that the shard has sent in this term, or nil.
	GetEmptyState(shard uint32) *pb.PassiveState
	FindThread(id uint32) (shard uint32, found bool)
	// PublishLogs makes lines visible to clients that watch the build.
	PublishLogs(lines []*pb.LogLine)
	// HandleStateChange signals that GetState has changed. It never blocks.
	HandleStateChange()
}

// Config describes one term of one build.
type Config struct {
	Record *pb.BuildRecord
	Host   Host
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

	mutex      sync.Mutex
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
		host: config.Host, term: record.Term, log: slog.With("build", record.Id, "term", record.Term),
		observeEvent: config.ObserveEvent, recordStopExpiry: config.RecordStopExpiry,
		closed: make(chan struct{}), changed: make(chan struct{}),
		sessions: map[string]*session{}, launchSession: record.Options.GetDebugSession(),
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
		ListThreads: config.Host.ListThreads, HasThreadList: config.Host.HasThreadList, GetEmptyState: config.Host.GetEmptyState,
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

// SetTopology makes the owners in shards[i].current the nodes of the build.
func (s *Server) SetTopology(shards []*pb.Shard, nodes []*pb.NodeStatus) {
	s.applyEvent(func(now time.Time) {
		s.machine.SetTopology(shards, nodes, now)
		s.signalChangeLocked()
	})
}

// HandleSessionStart repeats the node's directive and requests. SetTopology must already have given
// the incarnation of the new node session.
func (s *Server) HandleSessionStart(node string) {
	s.applyEvent(func(now time.Time) {
		s.machine.HandleSessionStart(node, now)
		s.flushLocked()
		s.repeatRequestsLocked(node)
	})
}

// HandleFrame takes ownership of frame. It does the work for each report and response in the caller's goroutine.
func (s *Server) HandleFrame(node string, frame *pb.NodeFrame) {
	var report *snapshot.Report
	var responseSize int
	if frame.GetReport() != nil {
		report = snapshot.PrepareReport(frame.GetReport())
	} else if frame.GetResponse() != nil {
		responseSize = estimateResponseMemory(frame.GetResponse())
	}
	s.applyEvent(func(now time.Time) {
		if frame.Term > s.term {
			s.closeLocked()
		}
		if frame.Term != s.term {
			return
		}
		switch kind := frame.Kind.(type) {
		case *pb.NodeFrame_Report:
			s.machine.HandleReport(node, report, now)
		case *pb.NodeFrame_StopRequest:
			s.machine.HandleStopRequest(node, kind.StopRequest, now)
		case *pb.NodeFrame_StepBlocked:
			s.machine.HandleStepBlocked(kind.StepBlocked, now)
		case *pb.NodeFrame_GateStatus:
			s.machine.HandleGateStatus(node, kind.GateStatus, now)
			s.signalChangeLocked()
		case *pb.NodeFrame_Response:
			s.handleResponseLocked(node, kind.Response, responseSize)
		case *pb.NodeFrame_HitCountRequest:
			s.answerHitCountLocked(node, kind.HitCountRequest)
		case *pb.NodeFrame_LogpointOutput:
			s.admitLogpointOutputLocked(kind.LogpointOutput)
		}
	})
}

// GetState returns the debugger's part of the build's status.
func (s *Server) GetState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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

// PrepareEnd publishes the held log lines and opens no more epochs.
func (s *Server) PrepareEnd() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endLocked()
}

// FinishSessions sends the last event to all sessions.
func (s *Server) FinishSessions(finalStatus *pb.BuildStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endLocked()
	s.finalStatus = finalStatus
	s.broadcastLocked(s.describeStateLocked())
}

func (s *Server) endLocked() {
	s.machine.EndBuild()
	s.releaseOutputLocked()
	s.flushLocked()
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

// applyEvent runs handle, which gives the state machine an event, and executes the effects.
func (s *Server) applyEvent(handle func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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

func (s *Server) signalChangeLocked() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntilLocked releases the mutex while it waits for isDone. It fails if the server has closed.
func (s *Server) waitUntilLocked(ctx context.Context, isDone func() bool) error {
	for s.closeError == nil && !isDone() {
		if ctx.Err() != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-s.closed:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	return s.closeError
}

// WaitForTakeover waits until the state that an earlier coordinator left is established.
func (s *Server) WaitForTakeover(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waitForTakeoverLocked(ctx)
}

func (s *Server) waitForTakeoverLocked(ctx context.Context) error {
	return s.waitUntilLocked(ctx, func() bool { return !s.machine.IsTakingOver() })
}

func (s *Server) listDebuggersLocked() []string {
	var users []string
	for _, session := range s.sessions {
		users = append(users, session.saved.User)
	}
	slices.Sort(users)
	return slices.Compact(users)
}
