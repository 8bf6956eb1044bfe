package node

import (
	"time"

	"allstop/internal/fanout"
	"allstop/internal/membership"
	"allstop/internal/pb"
)

// relayRoute is the node's side of the fanout package: stop requests and reports return on the path
// of the last directive. All other frames use the direct session.
type relayRoute struct {
	// current is the last directive applied; nil if answers go directly.
	current *relayedDirective
	// held has overtaken a direct directive, and waits for it.
	held *relayedDirective
	// request is a relayed stop request that no directive has followed. timer repeats it directly.
	request *pb.StopRequest
	timer   *time.Timer
}

type relayedDirective struct {
	*pb.RelayedDirective
	term        uint64
	session     *membership.Session
	receiveTime time.Time
}

// handleRelayedDirective never changes the build's term or its direct session.
func (b *build) handleRelayedDirective(session *membership.Session, frame *pb.ControllerFrame) {
	relayed := &relayedDirective{RelayedDirective: frame.GetRelayedDirective(), term: frame.Term, session: session, receiveTime: time.Now()}
	b.runLocked(func() {
		held := b.relay.held
		if relayed.term == b.gate.participant.GetTerm() && (held == nil || held.Directive.Sequence < relayed.Directive.Sequence) {
			b.relay.held = relayed
			b.applyHeldDirective()
		}
	})
}

func (b *build) handleDirectDirective(term uint64, directive *pb.Directive, receiveTime time.Time) {
	sequence := b.gate.participant.GetSequence()
	if directive.Sequence < sequence {
		return
	}
	// The repetition of a relayed stop changes the path of the pending report, but not its deadline.
	isReportPending := directive.Sequence == sequence && b.relay.current != nil && b.gate.pendingReport != nil
	b.relay.current, b.relay.request = nil, nil
	if !isReportPending {
		b.applyDirective(term, directive, receiveTime)
	}
	b.applyHeldDirective()
}

// applyHeldDirective applies or discards the held directive, unless a direct one must still precede it.
func (b *build) applyHeldDirective() {
	held, participant := b.relay.held, b.gate.participant
	switch {
	case held == nil:
	case held.term != participant.GetTerm() || held.Directive.Sequence <= participant.GetSequence():
		b.relay.held = nil
	case held.DirectSequence <= participant.GetSequence():
		b.relay.current, b.relay.held, b.relay.request = held, nil, nil
		b.applyDirective(held.term, held.Directive, held.receiveTime)
		if held.Directive.Mode == pb.Mode_MODE_RUN {
			b.sendAnswer(&pb.NodeFrame{Kind: &pb.NodeFrame_AppliedSequence{AppliedSequence: held.Directive.Sequence}})
		}
	}
}

// sendAnswer sends frame on the path of the last directive.
func (b *build) sendAnswer(frame *pb.NodeFrame) {
	current := b.relay.current
	if current == nil {
		b.sendFrame(frame)
		return
	}
	frame.Build, frame.Term, frame.RelayTarget = b.id, current.term, current.Origin
	current.session.SendFrame(frame)
	if request := frame.GetStopRequest(); request != nil {
		b.relay.request = request
		b.relay.timer.Reset(fanout.StopRequestTimeout)
	}
}

func (b *build) repeatStopRequest() {
	if request := b.relay.request; request != nil {
		b.relay.current, b.relay.request = nil, nil
		b.sendStopRequest(request)
	}
}
