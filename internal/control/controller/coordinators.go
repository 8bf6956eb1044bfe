package controller

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/coordinator"
	"allstop/internal/control/poolstate"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
)

// coordinatorTerm is one term of one build on this controller.
type coordinatorTerm struct {
	term ids.Term
	// coordinator and cancel are nil if an earlier process of this controller had the term.
	coordinator *coordinator.Coordinator
	cancel      context.CancelFunc
	// isOver is set once the coordinator has been cancelled or has returned.
	isOver atomic.Bool
}

func (t *coordinatorTerm) stopCoordinator() {
	if !t.isOver.Swap(true) {
		t.cancel()
	}
}

// coordinatorSet runs the coordinators that Raft assigns to this controller, and routes events to them.
type coordinatorSet struct {
	ctx            context.Context
	controllerName string
	create         func(*pb.BuildRecord) *coordinator.Coordinator
	handleReturn   func()
	group          sync.WaitGroup
	// terms maps builds to their latest terms here. It is replaced, never changed, so that routing a
	// frame takes no lock.
	terms atomic.Pointer[map[ids.Build]*coordinatorTerm]
	// wasReady is set once this process has had a current state.
	wasReady bool
}

func newCoordinatorSet(ctx context.Context, controllerName string, create func(*pb.BuildRecord) *coordinator.Coordinator, handleReturn func()) *coordinatorSet {
	s := &coordinatorSet{ctx: ctx, controllerName: controllerName, create: create, handleReturn: handleReturn}
	s.terms.Store(&map[ids.Build]*coordinatorTerm{})
	return s
}

func (c *controller) newCoordinator(record *pb.BuildRecord) *coordinator.Coordinator {
	recordAdmission(record)
	return coordinator.New(coordinator.Config{
		Record: record, Pool: c, Artifacts: c.artifacts, MaxStopDuration: c.config.MaxStopDuration, MaxClientSilence: c.config.MaxClientSilence,
		Presence:    c.queuedClients.getTracker(record, c.config.MaxClientSilence),
		DebugCopies: debugCopyStore{c, record.Id, record.Term}, HandleConfirmedEnd: func() { c.markEndConfirmed(record.Id) },
		IsSessionAuthorized: func(session *pb.DebugSession) bool {
			user := identity.Identity{Role: identity.Role(session.Role), Name: session.User, Serial: session.Serial, Groups: identity.GroupSet(session.Groups)}
			return c.CanReadBuild(user, record.Id) && !membership.IsRevoked(c.state.ListRevocations(), user)
		},
		RecordStopExpiry: func() error {
			detail := fmt.Sprintf("automatic, at the maximum stop duration of %v", c.config.MaxStopDuration)
			return c.saveAuditRecord(c.coordinators.ctx, newAuditRecord(identity.Identity{Name: c.name}, "resume", record.Id, detail))
		},
	})
}

// stopAll ends all terms, because the controller has no quorum.
func (s *coordinatorSet) stopAll() {
	for _, term := range *s.terms.Load() {
		term.stopCoordinator()
	}
}

// updateTerms stops the coordinators that were replaced and starts those of new terms. The state must have
// been current at some time since the start of the process. Calls must not overlap.
func (s *coordinatorSet) updateTerms(state *poolstate.State) {
	if s.ctx.Err() != nil {
		return
	}
	terms := maps.Clone(*s.terms.Load())
	maps.DeleteFunc(terms, func(build ids.Build, term *coordinatorTerm) bool {
		record, _ := state.FindBuild(build)
		if record.GetTerm() != term.term {
			term.stopCoordinator()
			return true
		}
		// The coordinator of an ended build returns by itself, once it has notified its nodes and clients.
		return record.End != nil && term.isOver.Load()
	})
	var starts []func()
	for _, record := range state.ListUnendedBuilds() {
		if record.Coordinator != s.controllerName || record.Queued || terms[record.Id].hasTerm(record.Term) {
			continue
		}
		if previous := terms[record.Id]; previous != nil {
			previous.stopCoordinator()
		}
		term := &coordinatorTerm{term: record.Term}
		terms[record.Id] = term
		if !s.wasReady {
			term.isOver.Store(true)
			continue
		}
		ctx, cancel := context.WithCancel(s.ctx)
		term.coordinator, term.cancel = s.create(record), cancel
		starts = append(starts, func() { s.runTerm(ctx, record.Id, term) })
	}
	s.wasReady = true
	// A coordinator must receive the answers to its first frames.
	s.terms.Store(&terms)
	for _, start := range starts {
		s.group.Go(start)
	}
}

func (t *coordinatorTerm) hasTerm(term ids.Term) bool {
	return t != nil && t.term == term
}

func (s *coordinatorSet) runTerm(ctx context.Context, build ids.Build, term *coordinatorTerm) {
	slog.Info("coordinator started", "build", build, "term", term.term)
	termCount.Inc()
	term.coordinator.RunBuild(ctx)
	term.stopCoordinator()
	s.handleReturn()
}

// findCoordinator returns the running coordinator of the record's term, or nil.
func (s *coordinatorSet) findCoordinator(record *pb.BuildRecord) *coordinator.Coordinator {
	if term := (*s.terms.Load())[record.Id]; term.hasTerm(record.Term) && !term.isOver.Load() {
		return term.coordinator
	}
	return nil
}

// isTermOver reports whether this controller had the record's term, and can no longer run it.
func (s *coordinatorSet) isTermOver(record *pb.BuildRecord) bool {
	term := (*s.terms.Load())[record.Id]
	return term.hasTerm(record.Term) && term.isOver.Load()
}

func (s *coordinatorSet) handleFrame(node ids.Node, frame *pb.NodeFrame) {
	if term := (*s.terms.Load())[frame.GetBuild()]; term != nil && !term.isOver.Load() {
		term.coordinator.HandleFrame(node, frame)
	}
}

func (s *coordinatorSet) handleSessionStart(node ids.Node) {
	for _, term := range *s.terms.Load() {
		if !term.isOver.Load() {
			term.coordinator.HandleSessionStart(node)
		}
	}
}

func (s *coordinatorSet) handleNodeChange() {
	for _, term := range *s.terms.Load() {
		if !term.isOver.Load() {
			term.coordinator.HandleNodeChange()
		}
	}
}
