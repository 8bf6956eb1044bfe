package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/control/consensus"
	"allstop/internal/control/debugserver"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// This file implements debugserver.CopyStore as a quorum register. After
// ClaimCopy, the controllers refuse the writes of earlier terms.

const copyRetryInterval = 50 * time.Millisecond

// debugCopies is this controller's replica of the registers.
type debugCopies struct {
	mutex sync.Mutex
	// byBuild holds the highest term and the newest state of each build.
	byBuild map[ids.Build]*pb.DebugStateCopy
}

func (c *controller) exchangeDebugState(request *pb.DebugStateCopy) (*pb.DebugStateCopy, error) {
	copies := &c.debugCopies
	copies.mutex.Lock()
	defer copies.mutex.Unlock()
	stored := copies.byBuild[request.Build]
	record, _ := c.state.FindBuild(request.Build)
	if term := max(stored.GetTerm(), record.GetTerm()); request.Term < term {
		return nil, status.Errorf(codes.Aborted, "term %d of build b-%d has replaced term %d", term, request.Build, request.Term)
	}
	next := &pb.DebugStateCopy{Term: request.Term, State: stored.GetState()}
	if debugserver.IsNewerState(request.State, next.State) {
		next.State = request.State
	}
	copies.byBuild[request.Build] = next
	if request.State != nil {
		return &pb.DebugStateCopy{}, nil
	}
	return next, nil
}

// dropEndedCopies frees the copies of the builds that have ended.
func (c *controller) dropEndedCopies() {
	c.debugCopies.mutex.Lock()
	defer c.debugCopies.mutex.Unlock()
	maps.DeleteFunc(c.debugCopies.byBuild, func(build ids.Build, _ *pb.DebugStateCopy) bool {
		record, _ := c.state.FindBuild(build)
		return record.GetEnd() != nil || c.state.IsExpired(build)
	})
}

func (s *controllerService) ExchangeDebugState(ctx context.Context, request *pb.DebugStateCopy) (*pb.DebugStateCopy, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	return s.controller.exchangeDebugState(request)
}

// debugCopyStore reads and writes the register of build on behalf of the coordinator of term.
type debugCopyStore struct {
	controller *controller
	build      ids.Build
	term       ids.Term
}

func (s debugCopyStore) StoreCopy(ctx context.Context, state *pb.DebugState) error {
	_, err := s.callMajority(ctx, state)
	return err
}

func (s debugCopyStore) ClaimCopy(ctx context.Context) (*pb.DebugState, error) {
	return s.callMajority(ctx, nil)
}

// callMajority repeats callVoters until a majority of the voters has accepted the request, and
// returns the newest state in their responses. state is nil for a claim.
func (s debugCopyStore) callMajority(ctx context.Context, state *pb.DebugState) (*pb.DebugState, error) {
	for {
		if newest, hasMajority := s.callVoters(ctx, state); hasMajority {
			return newest, nil
		}
		if !wakeup.SleepFor(ctx, copyRetryInterval) {
			return nil, ctx.Err()
		}
	}
}

// callVoters sends the request to each voter once. A claim waits for every voter that has not failed, and
// not only for a majority, because a voter that has restarted has lost its copy.
func (s debugCopyStore) callVoters(ctx context.Context, state *pb.DebugState) (newest *pb.DebugState, hasMajority bool) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	c, request := s.controller, &pb.DebugStateCopy{Build: s.build, Term: s.term, State: state}
	raftStatus, _ := c.raft.GetStatus()
	voters := slices.DeleteFunc(slices.Clone(raftStatus.Members), func(member consensus.Member) bool { return member.Learner })
	type answer struct {
		response  *pb.DebugStateCopy
		isAwaited bool
	}
	answers, awaitedCount, acceptedCount := make(chan answer, len(voters)), 0, 0
	for _, member := range voters {
		isAwaited := state == nil && !member.Failed
		if isAwaited {
			awaitedCount++
		}
		go func() { answers <- answer{s.callVoter(ctx, member, request), isAwaited} }()
	}
	for range voters {
		received := <-answers
		if received.isAwaited {
			awaitedCount--
		}
		if received.response != nil {
			acceptedCount++
		}
		if debugserver.IsNewerState(received.response.GetState(), newest) {
			newest = received.response.State
		}
		if 2*acceptedCount > len(voters) && awaitedCount == 0 {
			return newest, true
		}
	}
	return nil, false
}

// callVoter returns nil after any failure.
func (s debugCopyStore) callVoter(ctx context.Context, member consensus.Member, request *pb.DebugStateCopy) (response *pb.DebugStateCopy) {
	if member.Name == s.controller.name {
		response, _ = s.controller.exchangeDebugState(request)
	} else if client, err := s.controller.getPeerClient(member); err == nil {
		response, _ = client.ExchangeDebugState(ctx, request)
	}
	return response
}
