package artifact

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/wakeup"
)

const (
	reachabilityInterval = 2 * time.Second
	// reachabilityTimeout covers a call and the call back, with their handshakes.
	reachabilityTimeout = 2 * pingTimeout
	// isolationTimeout is how long all witnesses must fail. It exceeds the time after which a node that has failed is no longer alive.
	isolationTimeout = 4 * time.Second
	witnessCount     = 3
)

// Ping answers at once, or after it has pinged the caller over a direct connection.
func (s *storeServer) Ping(ctx context.Context, request *pb.PingRequest) (*pb.Empty, error) {
	caller, err := transport.RequireRole(ctx, memberRoles...)
	if err != nil || !request.GetCallsBack() {
		return &pb.Empty{}, err
	}
	remote := s.service.remote
	target := remote.getView().membersByName[caller.Name]
	if target == nil {
		return nil, status.Errorf(codes.Aborted, "node %s does not know node %q", s.service.name, caller.Name)
	}
	if err := remote.pingRoute(route{target: target}); err != nil {
		return nil, status.Errorf(codes.Aborted, "dial %s: %v", target.GetAddress(), err)
	}
	return &pb.Empty{}, nil
}

// MonitorReachability checks, until ctx ends, that some other node and this one can dial each other.
// It calls report with the reason if none can, and with "" if one can. A check is one call while it succeeds.
func (s *Service) MonitorReachability(ctx context.Context, report func(reason string)) {
	var failureTime time.Time // zero after a success
	for delay := reachabilityInterval; wakeup.SleepFor(ctx, delay); {
		startTime, witnesses := time.Now(), s.selectWitnesses()
		if len(witnesses) > 1 && failureTime.IsZero() {
			witnesses = witnesses[:1]
		} else if len(witnesses) < 2 {
			// With one other node, either may be at fault.
			witnesses = nil
		}
		reason := s.askWitnesses(ctx, witnesses)
		switch delay = reachabilityInterval; {
		case reason == "":
			failureTime = time.Time{}
			report("")
		case failureTime.IsZero():
			failureTime, delay = startTime, 0
		// The witnesses must have been alive all along, and this process must not have been paused.
		case time.Since(startTime) > 2*reachabilityTimeout || !slices.EqualFunc(witnesses, s.selectWitnesses(), isSameIncarnation):
			failureTime = time.Time{}
		case time.Since(failureTime) >= isolationTimeout:
			report(reason)
		default:
			delay = pingTimeout - time.Since(startTime)
		}
	}
}

func isSameIncarnation(a, b *member) bool { return a.EqualVT(b.Peer) }

// selectWitnesses returns live nodes of this node's first replica group, to which it mostly has connections already.
func (s *Service) selectWitnesses() (witnesses []*member) {
	view, group := s.remote.getView(), newReplicaGroup(s.groups.nameHash, 0)
	for len(witnesses) < witnessCount {
		next := view.selectMember(group, func(m *member) bool { return m.isAlive() && !s.remote.isSelf(m) && !slices.Contains(witnesses, m) })
		if next == nil {
			break
		}
		witnesses = append(witnesses, next)
	}
	return witnesses
}

// askWitnesses returns "" unless all of witnesses, and at least one, have failed.
func (s *Service) askWitnesses(ctx context.Context, witnesses []*member) (reason string) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	results := make(chan error, len(witnesses))
	var names []string
	for _, witness := range witnesses {
		names = append(names, witness.GetName())
		go func() {
			_, err := callRoute(ctx, s.remote, route{target: witness}, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.Empty, error) {
				return pb.NewArtifactStoreServiceClient(connection).Ping(ctx, &pb.PingRequest{CallsBack: true})
			})
			results <- err
		}()
	}
	for range witnesses {
		switch code := status.Code(<-results); {
		case code == codes.OK:
			return ""
		case code == codes.Aborted:
			reason = fmt.Sprintf("other nodes cannot dial it (%s were asked)", strings.Join(names, ", "))
		case reason == "":
			reason = fmt.Sprintf("it reaches no other node (%s were tried)", strings.Join(names, ", "))
		}
	}
	return reason
}
