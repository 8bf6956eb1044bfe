package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/base/poolhistory"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// ErrUnconfirmedController means that one of several controllers answers alone. It may be revoked, or have split off
// with an old disk, and does not say so itself. A quorum of two or more controllers always has a second one.
var ErrUnconfirmedController = errors.New("no contact with a quorum of controllers")

// JoinConfig describes the data directory with which a node joins a pool.
type JoinConfig struct {
	Request *pb.HistoryRequest
	// AcceptHistory makes the directory one of the pool in frame, or fails without a change. Its calls do not overlap.
	AcceptHistory func(frame *pb.ControllerSessionFrame) error
}

// historyAnswer is the result of a history request. frame is nil if the request has failed.
type historyAnswer struct {
	address    string
	controller identity.Identity
	frame      *pb.ControllerSessionFrame
}

// joinState is what the controllers have told a starting node.
type joinState struct {
	JoinConfig

	configuredAddresses []string
	// answers has the last answer from each address, unless the last request has failed.
	answers     map[string]historyAnswer
	revocations []*pb.Revocation
}

// JoinPool returns true once config.AcceptHistory has returned nil for the history of a controller that has a quorum,
// and false if ctx ends first. It must precede MaintainSessions.
func (a *Agent) JoinPool(ctx context.Context, config JoinConfig) (hasJoined bool) {
	var workers transport.PeerWorkers[string]
	defer workers.WaitForWorkers()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state := joinState{JoinConfig: config, configuredAddresses: a.config.Controllers, answers: map[string]historyAnswer{}}
	results := make(chan historyAnswer)
	for {
		workers.SetPeers(ctx, state.listAddresses(), func(ctx context.Context, address string) { a.pollHistory(ctx, address, config.Request, results) })
		select {
		case <-ctx.Done():
			return false
		case result := <-results:
			state.addResult(result)
		}
		frame, err := state.acceptAnyAnswer()
		switch {
		case frame != nil:
			a.view.Store(&pb.PoolView{Markers: frame.GetHistory().Markers, Index: frame.GetHistory().Index, ControllerAddresses: frame.ControllerAddresses})
			a.refusal.Store(nil)
			return true
		case errors.Is(err, ErrUnconfirmedController):
			a.refusal.Store(&err) // Every first answer is unconfirmed, so this is not logged as an error.
		case err != nil:
			_ = a.recordRefusal(err)
		}
	}
}

// pollHistory sends the result of one request after another to results, until ctx ends.
func (a *Agent) pollHistory(ctx context.Context, address string, request *pb.HistoryRequest, results chan<- historyAnswer) {
	redialer := newSessionRedialer(address)
	redialer.KeepConnected(ctx, func() (bool, error) {
		frame, controller, err := a.fetchHistory(ctx, address, request)
		select {
		case results <- historyAnswer{address, controller, frame}:
		case <-ctx.Done():
		}
		if err != nil {
			return false, err
		}
		wakeup.SleepFor(ctx, redialer.MaxDelay)
		return false, a.CheckHealth()
	})
}

// fetchHistory returns a frame with a history, and the identity of its sender.
func (a *Agent) fetchHistory(ctx context.Context, address string, request *pb.HistoryRequest) (*pb.ControllerSessionFrame, identity.Identity, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	link, err := a.dialLink(ctx, transport.Target{Address: address, Role: identity.RoleController}, transport.LaneControl)
	if err != nil {
		return nil, identity.Identity{}, err
	}
	link.SendMessage(&pb.NodeSessionFrame{Kind: &pb.NodeSessionFrame_HistoryRequest{HistoryRequest: request}})
	frame, err := receiveFirstFrame[pb.ControllerSessionFrame](link)
	if frame.GetHistory() == nil {
		return nil, identity.Identity{}, errors.Join(errors.New("the controller has no quorum"), err)
	}
	return frame, link.GetPeer(), nil
}

// listAddresses adds the addresses in the answers to the configured ones, whose controllers may have been replaced.
func (s *joinState) listAddresses() []string {
	addresses := slices.Clone(s.configuredAddresses)
	for _, answer := range s.answers {
		addresses = append(addresses, answer.frame.ControllerAddresses...)
	}
	return addresses
}

func (s *joinState) addResult(result historyAnswer) {
	if result.frame == nil {
		delete(s.answers, result.address)
		return
	}
	s.answers[result.address], s.revocations = result, MergeRevocations(s.revocations, result.frame.Revocations)
}

// MergeRevocations appends the elements of added that known lacks. It overwrites added.
func MergeRevocations(known, added []*pb.Revocation) []*pb.Revocation {
	return append(known, slices.DeleteFunc(added, func(revocation *pb.Revocation) bool { return slices.ContainsFunc(known, revocation.EqualVT) })...)
}

// acceptAnyAnswer returns the frame that AcceptHistory has accepted, or else the reason for a refusal, if there is an answer.
func (s *joinState) acceptAnyAnswer() (accepted *pb.ControllerSessionFrame, refusal error) {
	for _, answer := range s.answers {
		err := s.checkAnswer(answer)
		if err == nil {
			if err = s.AcceptHistory(answer.frame); err == nil {
				return answer.frame, nil
			}
		}
		if refusal == nil || errors.Is(refusal, ErrUnconfirmedController) {
			refusal = err
		}
	}
	return nil, refusal
}

// checkAnswer requires a second controller with a compatible history before the directory gets an identity or loses builds,
// unless neither the flags nor the directory tell of a second controller.
func (s *joinState) checkAnswer(answer historyAnswer) error {
	if IsRevoked(s.revocations, answer.controller) {
		return fmt.Errorf("%s at %s has been revoked", answer.controller, answer.address)
	}
	history := answer.frame.GetHistory()
	_, hasDiverged := errors.AsType[*poolhistory.DivergenceError](poolhistory.CheckCompatible(s.Request.GetHistory(), history))
	if s.Request.GetHistory() != nil && !hasDiverged {
		return nil
	}
	hasOtherController := slices.ContainsFunc(s.configuredAddresses, func(address string) bool { return s.answers[address].frame == nil })
	for _, other := range s.answers {
		if other.controller.Name != answer.controller.Name && !IsRevoked(s.revocations, other.controller) {
			if poolhistory.CheckCompatible(history, other.frame.GetHistory()) == nil {
				return nil
			}
			hasOtherController = true
		}
	}
	if hasOtherController {
		return fmt.Errorf("%w: no second controller confirms %s at %s; if the pool has only this one, remove the others from --controllers",
			ErrUnconfirmedController, answer.controller, answer.address)
	}
	return nil
}
