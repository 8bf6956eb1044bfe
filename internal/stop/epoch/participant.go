package epoch

import (
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

const (
	// ReportTimeout is the time from a directive until a participant reports even if some threads have not stopped. It lists those as unconfirmed.
	ReportTimeout = 170 * time.Millisecond
	// CoalescingTimeout is the time after the opening of an epoch at which all waits for concurrent hits end, and from which
	// no delivery round begins. The other half of StopTimeout is reserved for the reports.
	CoalescingTimeout = StopTimeout / 2
	// CutSequence is that of the directive that stops a failed build. No other directive of its term can override it.
	CutSequence = 1<<64 - 1
)

// Gate specifies which threads of a build may run on a node.
type Gate uint8

// The states of a gate. Only an open gate accepts, acknowledges and releases envelopes.
const (
	GateClosed Gate = iota
	// GateStepping lets the stepping thread alone run.
	GateStepping
	GateOpen
)

// Participant is a node's side of the protocol for one build. It decides the state of the gate;
// the node carries it out. It is not safe for concurrent use.
type Participant struct {
	term     ids.Term
	sequence uint64
	// mode, epoch and step come from the last directive other than a probe.
	mode  pb.Mode
	epoch ids.Epoch
	step  *pb.Step
	// endedEpoch is the highest epoch of any directive to run or to step.
	endedEpoch ids.Epoch

	gate Gate
	// runCount is equal in two reports only if no thread of this node has run between them.
	runCount      uint64
	blockedStepID uint64

	// hits holds, in order of id, the hits that no directive has consumed yet. While there is one, the gate is closed.
	hits            []*pb.Hit
	lastHitID       uint64
	firstHitClockNs int64
}

// NodeEffects is what a node must do after a directive, in addition to moving its gate to GetGate.
type NodeEffects struct {
	// Applied is false for a stale directive, which has no effect.
	Applied bool
	// Consumed lists the hits whose threads may continue once the gate lets them.
	Consumed []*pb.Hit
	// DeliveryRound, unless it is nil, precedes the report. A repeated directive does not repeat it.
	DeliveryRound *pb.DeliveryRound
	// ReportDue asks for a report as soon as the threads and commands have stopped.
	ReportDue   bool
	GateStatus  *pb.GateStatus
	StopRequest *pb.StopRequest
	StepBlocked *pb.StepBlocked
}

// NewParticipant returns a participant with a closed gate. Its hit ids are above lastHitID.
func NewParticipant(lastHitID uint64) *Participant {
	return &Participant{lastHitID: lastHitID}
}

// GetTerm returns the highest term seen.
func (p *Participant) GetTerm() ids.Term { return p.term }

// GetSequence returns the sequence number of the last directive applied in the highest term; 0 if there is none.
func (p *Participant) GetSequence() uint64 { return p.sequence }

// GetGate returns the state that the gate must have.
func (p *Participant) GetGate() Gate { return p.gate }

// IsStopOrdered reports whether the last directive other than a probe was to stop.
func (p *Participant) IsStopOrdered() bool { return p.mode == pb.Mode_MODE_STOP }

// HasHitsOutsideStop reports whether a hit has yet to cause a directive to stop.
func (p *Participant) HasHitsOutsideStop() bool { return len(p.hits) > 0 && !p.IsStopOrdered() }

// GetRunCount returns the number of times that the gate has opened, for a step or for all threads.
func (p *Participant) GetRunCount() uint64 { return p.runCount }

// GetStep returns the step in progress, or nil.
func (p *Participant) GetStep() *pb.Step { return p.step }

// AdmitTerm adopts the term of any frame from a coordinator. It returns false for a deposed coordinator.
func (p *Participant) AdmitTerm(term ids.Term) bool {
	if term > p.term {
		p.term, p.sequence = term, 0
	}
	return term == p.term
}

// ApplyDirective moves to the absolute state in directive. hostsStep reports whether the stepping
// thread is on this node, and clockNs is the node's build clock.
func (p *Participant) ApplyDirective(term ids.Term, directive *pb.Directive, hostsStep bool, clockNs int64) NodeEffects {
	if !p.AdmitTerm(term) || directive.Sequence < p.sequence {
		return NodeEffects{}
	}
	effects := NodeEffects{Applied: true}
	if directive.DeliveryRound != nil && directive.Sequence > p.sequence && p.IsStopOrdered() {
		effects.DeliveryRound = directive.DeliveryRound
		p.runCount++
	}
	p.sequence = directive.Sequence
	if directive.Mode != pb.Mode_MODE_PROBE {
		p.mode, p.epoch, p.step = directive.Mode, directive.Epoch, directive.Step
		if p.mode != pb.Mode_MODE_STOP {
			p.endedEpoch = max(p.endedEpoch, p.epoch)
		}
		effects.Consumed = p.consumeHits(directive.ConsumedHitId)
		switch {
		case p.mode == pb.Mode_MODE_STOP:
			p.setGate(GateClosed)
			effects.ReportDue = true
		case len(p.hits) > 0:
			effects.StopRequest = p.newStopRequest()
		case p.mode == pb.Mode_MODE_RUN:
			p.setGate(GateOpen)
		case hostsStep:
			p.setGate(GateStepping)
			if p.blockedStepID == p.step.GetId() {
				effects.StepBlocked = &pb.StepBlocked{StepId: p.blockedStepID}
			}
		default:
			p.setGate(GateClosed)
		}
	}
	if directive.Mode == pb.Mode_MODE_PROBE || directive.Mode == pb.Mode_MODE_RUN || directive.Breakpoints != nil {
		effects.GateStatus = &pb.GateStatus{
			Sequence: p.sequence, Mode: p.mode, Epoch: p.epoch, RunCount: p.runCount, ClockNs: clockNs,
			HasHits: len(p.hits) > 0, HasStep: p.step != nil, StepId: p.step.GetId(), EndedEpoch: p.endedEpoch,
		}
	}
	return effects
}

// AddHit gives hit its id and closes the gate. It returns a request to send, or nil if one is
// outstanding or the hit will be in the report that is due.
func (p *Participant) AddHit(hit *pb.Hit, clockNs int64) *pb.StopRequest {
	p.lastHitID++
	hit.Id = p.lastHitID
	p.hits = append(p.hits, hit)
	p.setGate(GateClosed)
	if len(p.hits) > 1 {
		return nil
	}
	p.firstHitClockNs = clockNs
	if p.mode == pb.Mode_MODE_STOP {
		return nil
	}
	return p.newStopRequest()
}

// WithdrawHits marks the hits of the threads that have left the node. They stay until a directive consumes them.
func (p *Participant) WithdrawHits(hasLeft func(ids.Thread) bool) {
	for _, hit := range p.hits {
		hit.IsWithdrawn = hit.IsWithdrawn || hasLeft(ids.Thread(hit.Thread))
	}
}

// BlockStep notes that the stepping thread must wait for the rest of the build. It returns a
// request to send, or nil if there is no need for one.
func (p *Participant) BlockStep() *pb.StepBlocked {
	if p.gate != GateStepping || p.blockedStepID == p.step.GetId() {
		return nil
	}
	p.blockedStepID = p.step.GetId()
	return &pb.StepBlocked{StepId: p.blockedStepID}
}

// NewReport returns the protocol's part of a report; the node adds its shards.
func (p *Participant) NewReport(clockNs int64) *pb.Report {
	return &pb.Report{
		Sequence: p.sequence, Epoch: p.epoch, RunCount: p.runCount, ClockNs: clockNs,
		Hits: p.hits[:len(p.hits):len(p.hits)],
	}
}

func (p *Participant) setGate(gate Gate) {
	if gate > p.gate {
		p.runCount++
	}
	p.gate = gate
}

func (p *Participant) consumeHits(consumedHitID uint64) []*pb.Hit {
	count := 0
	for count < len(p.hits) && p.hits[count].Id <= consumedHitID {
		count++
	}
	consumed := p.hits[:count:count]
	p.hits = p.hits[count:]
	return consumed
}

func (p *Participant) newStopRequest() *pb.StopRequest {
	return &pb.StopRequest{Sequence: p.sequence, Epoch: p.epoch, ClockNs: p.firstHitClockNs, IsFailure: p.hits[0].Reason == pb.HitReason_HIT_REASON_FAILURE}
}
