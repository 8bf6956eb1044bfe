package controller

import (
	"context"
	"maps"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/control/debugserver"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// This file implements debugserver.CopyStore as a quorum register. After
// ClaimCopy, the controllers refuse the writes of earlier terms.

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
	_, err := s.exchangeWithMajority(ctx, state)
	return err
}

func (s debugCopyStore) ClaimCopy(ctx context.Context) (*pb.DebugState, error) {
	return s.exchangeWithMajority(ctx, nil)
}

// exchangeWithMajority returns the newest state in the responses of the voters. state is nil for a claim, which waits for
// every voter that has not failed, because a voter that has restarted has lost its copy.
func (s debugCopyStore) exchangeWithMajority(ctx context.Context, state *pb.DebugState) (newest *pb.DebugState, err error) {
	c, request := s.controller, &pb.DebugStateCopy{Build: s.build, Term: s.term, State: state}
	responses, err := callMajority(ctx, c, state == nil, func(ctx context.Context, member consensus.Member) (*pb.DebugStateCopy, error) {
		if member.Name == c.name {
			return c.exchangeDebugState(request)
		}
		client, err := c.getPeerClient(member)
		if err != nil {
			return nil, err
		}
		return client.ExchangeDebugState(ctx, request)
	})
	for _, response := range responses {
		if debugserver.IsNewerState(response.State, newest) {
			newest = response.State
		}
	}
	return newest, err
}
