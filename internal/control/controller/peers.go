package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/control/consensus"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// peerCallTimeout bounds a call to another controller, whose answer is never essential.
const peerCallTimeout = 500 * time.Millisecond

// callPeers runs call for all other voters that are ready, concurrently. It returns the responses of
// those that answered in time, by name.
func callPeers[Response any](
	ctx context.Context, c *controller, call func(ctx context.Context, name string, client pb.ControllerServiceClient) (Response, error),
) map[string]Response {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout)
	defer cancel()
	var group sync.WaitGroup
	var mu sync.Mutex
	responses := map[string]Response{}
	raftStatus, _ := c.raft.GetStatus()
	for _, member := range c.listReadyPeers(raftStatus) {
		group.Go(func() {
			client, err := c.getPeerClient(member)
			if err != nil {
				return
			}
			if response, err := call(ctx, member.Name, client); err == nil {
				mu.Lock()
				defer mu.Unlock()
				responses[member.Name] = response
			}
		})
	}
	group.Wait()
	return responses
}

func (c *controller) getPeerClient(member consensus.Member) (pb.ControllerServiceClient, error) {
	connection, err := c.dialer.GetConnection(transport.Target{Address: member.Address, Role: identity.RoleController, Name: member.Name})
	return pb.NewControllerServiceClient(connection), err
}

// synchronizePeer returns nil once SynchronizeState has succeeded on member.
func (c *controller) synchronizePeer(ctx context.Context, member consensus.Member) error {
	client, err := c.getPeerClient(member)
	if err == nil {
		_, err = client.ListCoordinatedBuilds(ctx, &pb.CoordinatedBuildsRequest{})
	}
	return err
}

// probePeer returns nil if a controller with the name of member answers at its address, with or without a quorum.
func (c *controller) probePeer(ctx context.Context, member consensus.Member) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	client, err := c.getPeerClient(member)
	if err == nil {
		_, err = client.ListNodeSessions(ctx, &pb.Empty{})
	}
	return err
}

// listReadyPeers returns the other voters that are ready.
func (c *controller) listReadyPeers(status *consensus.Status) []consensus.Member {
	return slices.DeleteFunc(slices.Clone(status.Members), func(member consensus.Member) bool {
		return !member.Ready || member.Learner || member.Name == c.name
	})
}

// hasMajorityContact reports whether this controller and a majority of the members are ready and
// in recent contact. The check needs no leader. For a controller that is cut off, it turns
// false well before the others replace its coordinators.
func (c *controller) hasMajorityContact() bool {
	status, _ := c.raft.GetStatus()
	return status.Ready && 2*(len(c.listReadyPeers(status))+1) > len(status.Members)
}

// controllerService serves other controllers.
type controllerService struct {
	pb.UnsafeControllerServiceServer
	controller *controller
}

func (s *controllerService) ListCoordinatedBuilds(ctx context.Context, request *pb.CoordinatedBuildsRequest) (*pb.BuildList, error) {
	c := s.controller
	if _, err := c.synchronizeFor(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	list := &pb.BuildList{}
	for _, build := range request.Builds {
		if record, err := c.state.FindBuild(build); err == nil && (record.End != nil || c.coordinators.findCoordinator(record) != nil) {
			list.Builds = append(list.Builds, c.describeBuild(record))
		}
	}
	return list, nil
}

func (s *controllerService) ListNodeSessions(ctx context.Context, _ *pb.Empty) (*pb.NodeSessionList, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleController); err != nil {
		return nil, err
	}
	list := &pb.NodeSessionList{HealthStates: map[string]pb.NodeHealth{}}
	for _, node := range s.controller.ListNodes() {
		if node.Load != nil {
			list.Nodes = append(list.Nodes, node.Record.Peer.Name)
		}
		if !isAlive(node) {
			list.HealthStates[string(node.Record.Peer.Name)] = node.Health
		}
	}
	return list, nil
}
