// Package epoch holds both sides of the all-stop protocol as pure state machines: Coordinator for a
// build's coordinator, and Participant for each of its nodes. Events go in, with the time where it
// matters, and effects come out. There is no I/O, clock or goroutine.
//
// The protocol's invariants:
//
//   - A thread is shown as stopped only if its node confirmed that in this term and incarnation, is
//     in contact, and has not been directed to run since.
//   - A revision is immutable. Another follows only if a thread is newly unreachable or lost, on refresh,
//     or when a successor learns the threads of a shard that it could not list.
//   - A hit is consumed when the epoch that published it ends, so it is visible in exactly one epoch.
//   - A directive gives a node's whole required state, not a change, so repeating the present one repairs any loss.
//   - The build clock does not advance during an epoch and never runs backwards.
//   - The number of a published epoch is never used for another.
package epoch

import (
	"maps"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

const (
	// StopTimeout is the budget of a stop for all its reports and delivery rounds, so that a client has a partial stop within 300 ms.
	StopTimeout = 230 * time.Millisecond
	// pingInterval separates the pings to a node whose report is outstanding, and maxPingCount bounds them for each stop.
	// TCP retransmits a lost packet after one round trip if another follows it, and otherwise after 200 ms.
	pingInterval = 50 * time.Millisecond
	maxPingCount = 4
	// maxPingedCount bounds the nodes in one round of pings.
	maxPingedCount = 24
	// A missed deadline counts against a node if at most one in lateNodeDivisor has missed it.
	lateNodeDivisor = 8
	// TakeoverTimeout bounds a successor's wait for answers to its probe, and then for reports,
	// which follow each node's whole state.
	TakeoverTimeout = time.Second
	// ListingTimeout bounds, from the start of a successor's term, the wait of its stops for the thread lists
	// of all shards. It covers the detection of a node that failed with the predecessor, and the recovery of its shards.
	ListingTimeout = 4500 * time.Millisecond
	// RequesterTimeout bounds a stop whose only hit is on a node that has not reported.
	RequesterTimeout = 3 * time.Second
	// PlacementTimeout bounds the wait of a stop for the first node of main.
	PlacementTimeout = 3 * time.Second
	// ReservationSize is the number of epochs that one Raft write reserves.
	ReservationSize = 1000
)

// Phase is the state of a Coordinator.
type Phase uint8

// The phases of a Coordinator.
const (
	// PhaseProbing asks the nodes what an earlier coordinator left them doing.
	PhaseProbing Phase = iota
	// PhaseRunning lets all threads run, once StartBuild has been called. A step whose thread had to wait continues in it.
	PhaseRunning
	// PhaseStepping lets one thread run.
	PhaseStepping
	// PhaseStopping collects reports.
	PhaseStopping
	// PhaseStopped has a published revision.
	PhaseStopped
	// PhaseEnded ignores all events.
	PhaseEnded
)

// Config describes one term of one build.
type Config struct {
	Build ids.Build
	Term  ids.Term
	// EpochLimit is the highest epoch that earlier terms may have published.
	EpochLimit ids.Epoch
	// State is the last saved result of ExportState, or the state of a new build.
	State       *pb.EpochState
	Breakpoints *pb.BreakpointSet
	// MaxStopDuration is the time after which a stop expires; 0 for no limit.
	MaxStopDuration time.Duration
	// Threads is only read, to display the threads of a shard without a report.
	Threads *snapshot.ThreadTable
	// TimestampOrigin is the time from which Directive.SendTimeNs counts.
	TimestampOrigin time.Time
}

// Broadcast is one directive for several nodes.
type Broadcast struct {
	Nodes     []ids.Node
	Directive *pb.Directive
}

// Effects is what the caller must carry out, in order.
type Effects struct {
	Directives []Broadcast
	// Pings names the nodes whose report is outstanding, with which to exchange an empty frame.
	Pings []ids.Node
	// LateNodes names the nodes that have missed the deadline of a stop that nearly all others have met.
	LateNodes []ids.Node
	// Events go to every debug session.
	Events []*pb.DebugEvent
	// ExpiredEpoch, unless 0, has reached MaxStopDuration. The caller records that, and then calls ExpireStop.
	ExpiredEpoch ids.Epoch
}

// Coordinator is the coordinator's side of the protocol for one term. The first event must be
// SetTopology. It is not safe for concurrent use.
type Coordinator struct {
	config  Config
	phase   Phase
	effects Effects

	members       []*member // sorted by name
	membersByName map[ids.Node]*member
	shards        []shardEntry
	// unlistedShards holds the shards of earlier terms that have not sent their state in this one, with their owners at its start.
	unlistedShards  map[ids.Shard]nodeIncarnation
	listingDeadline time.Time
	// backupListedShards holds the unlisted shards whose threads the thread table has from all their backups.
	backupListedShards map[ids.Shard]bool
	// backupLoggedShards holds those of them whose committed log lines have all come from their backups too.
	backupLoggedShards map[ids.Shard]bool
	// consumedHits outlives membership, since a node keeps its hits if it leaves and returns.
	consumedHits map[nodeIncarnation]uint64
	// shownHits holds the first id of each thread's last hit in an epoch that has ended.
	shownHits map[uint32]uint64
	// omittedHits is pb.EpochState.OmittedHits.
	omittedHits hitSet
	sequence    uint64
	breakpoints *pb.BreakpointSet
	// breakpointSize is the encoded size of breakpoints.
	breakpointSize int

	started bool
	heldBy  string
	clock   buildClock

	nextEpoch  ids.Epoch
	epochLimit ids.Epoch
	// endedEpoch is the last epoch that a step or resume ended, and resumedEpoch the last that a resume ended.
	endedEpoch   ids.Epoch
	resumedEpoch ids.Epoch

	takeover *takeover // in PhaseProbing
	stop     *stop     // in PhaseStopping and PhaseStopped
	step     *step     // until the next publication
}

// NewCoordinator returns a coordinator that probes, unless its term is the first.
func NewCoordinator(config Config, now time.Time) *Coordinator {
	state := config.State
	c := &Coordinator{
		config: config, phase: PhaseRunning, breakpoints: config.Breakpoints, breakpointSize: config.Breakpoints.SizeVT(),
		consumedHits: map[nodeIncarnation]uint64{}, shownHits: maps.Collect(maps.All(state.ShownHitIds)), omittedHits: hitSet{},
		unlistedShards: map[ids.Shard]nodeIncarnation{}, backupListedShards: map[ids.Shard]bool{}, backupLoggedShards: map[ids.Shard]bool{}, listingDeadline: now.Add(ListingTimeout),
		started: state.Started, heldBy: state.HeldBy,
		nextEpoch: config.EpochLimit + 1, epochLimit: config.EpochLimit,
		endedEpoch: state.ResumedEpoch, resumedEpoch: state.ResumedEpoch,
	}
	c.consumeHits(state.ConsumedHits)
	c.omittedHits.addHits(state.OmittedHits)
	if config.Term > 1 {
		c.phase, c.takeover = PhaseProbing, &takeover{deadline: now.Add(TakeoverTimeout)}
	} else if c.started {
		c.clock.startAt(now)
	}
	return c
}

// TakeEffects returns the effects of the events since the last call.
func (c *Coordinator) TakeEffects() Effects {
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// GetPhase returns the present phase.
func (c *Coordinator) GetPhase() Phase { return c.phase }

// IsStopped reports whether a stop is published.
func (c *Coordinator) IsStopped() bool { return c.phase == PhaseStopped }

// IsInEpoch reports whether a stop is published or collects its reports, or an earlier term may have left one open.
func (c *Coordinator) IsInEpoch() bool { return c.stop != nil || c.phase == PhaseProbing }

// GetEndedEpoch returns the last epoch that a step or resume ended.
func (c *Coordinator) GetEndedEpoch() ids.Epoch { return c.endedEpoch }

// HasUnlistedShards reports whether a shard of an earlier term has yet to send its state.
func (c *Coordinator) HasUnlistedShards() bool { return len(c.unlistedShards) > 0 }

// CountShards returns the size of the shard table.
func (c *Coordinator) CountShards() int { return len(c.shards) }

// IsStarted reports whether main may start.
func (c *Coordinator) IsStarted() bool { return c.started }

// GetHolder returns the user who holds the build without a session, if any.
func (c *Coordinator) GetHolder() string { return c.heldBy }

// GetDeadline returns the time at which HandleTimeout is due; zero if it is not.
func (c *Coordinator) GetDeadline() time.Time {
	switch {
	case c.phase == PhaseProbing:
		return c.takeover.deadline
	case c.phase == PhaseStopping:
		if s := c.stop; s.state == awaitingReports && s.pingCount < maxPingCount && s.nextPingTime.Before(s.stateDeadline) {
			return s.nextPingTime
		}
		return c.stop.stateDeadline
	case c.phase == PhaseStopped && c.config.MaxStopDuration > 0 && !c.stop.expired:
		return c.GetStopTime().Add(c.config.MaxStopDuration)
	}
	return time.Time{}
}

// HandleTimeout does nothing before the deadline.
func (c *Coordinator) HandleTimeout(now time.Time) {
	if deadline := c.GetDeadline(); deadline.IsZero() || now.Before(deadline) {
		return
	}
	switch c.phase {
	case PhaseProbing:
		c.finishProbing(now)
	case PhaseStopping:
		if now.Before(c.stop.stateDeadline) {
			c.pingAwaitedMembers(now)
			return
		}
		c.stop.expiryTime = now
		c.publishIfReady(now)
	default:
		c.stop.expired, c.effects.ExpiredEpoch = true, c.stop.epoch
	}
}

// GetRequiredEpochLimit returns the limit that Raft should hold. A build without a debugger needs none.
func (c *Coordinator) GetRequiredEpochLimit() ids.Epoch {
	if c.isDebugged() && c.nextEpoch+ReservationSize/2 > c.epochLimit {
		return c.nextEpoch - 1 + ReservationSize
	}
	return c.epochLimit
}

// HandleReservation notes that Raft holds epochLimit.
func (c *Coordinator) HandleReservation(epochLimit ids.Epoch, now time.Time) {
	c.epochLimit = max(c.epochLimit, epochLimit)
	c.publishIfReady(now)
}

// StartBuild lets main start, at once or at the next resume.
func (c *Coordinator) StartBuild(now time.Time) {
	if c.started {
		return
	}
	c.started = true
	if c.phase == PhaseRunning {
		c.runAll(now)
	}
}

// EndBuild makes the coordinator ignore all later events. The nodes stay as they are.
func (c *Coordinator) EndBuild() {
	c.phase, c.takeover, c.stop, c.step = PhaseEnded, nil, nil, nil
	c.members, c.membersByName = nil, nil
}

// isDebugged reports whether the build has a session or a holder. Without either, no user would resume a stop.
func (c *Coordinator) isDebugged() bool { return c.breakpoints.Attached || c.heldBy != "" }
