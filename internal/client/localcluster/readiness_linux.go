package localcluster

import (
	"context"
	"fmt"
	"net"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// requestTimeout bounds one request to a controller.
const requestTimeout = 3 * time.Second

// poolView is one controller's list of nodes.
type poolView struct {
	controller *member
	nodes      map[string]*pb.NodeStatus
}

// fetchViews returns the views of all controllers, or the first controller that does not answer.
func (s *startup) fetchViews(ctx context.Context, controllers []*member) ([]poolView, *blocker) {
	var views []poolView
	for _, controller := range controllers {
		list, err := s.listNodes(ctx, controller)
		if err != nil {
			return nil, &blocker{controller, fmt.Sprintf("does not list the nodes (%v)", err)}
		}
		view := poolView{controller: controller, nodes: map[string]*pb.NodeStatus{}}
		for _, node := range list.GetNodes() {
			view.nodes[string(node.GetRecord().GetPeer().GetName())] = node
		}
		views = append(views, view)
	}
	return views, nil
}

func (s *startup) listNodes(ctx context.Context, controller *member) (*pb.NodeList, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// After a refused connection, gRPC would wait for longer than a controller takes to start.
	if !s.listening[controller.name] {
		probe, err := new(net.Dialer).DialContext(ctx, "tcp", controller.address)
		if err != nil {
			return nil, err
		}
		probe.Close()
		s.listening[controller.name] = true
	}
	connection, err := s.dialer.GetConnection(transport.Target{Address: controller.address, Role: controller.role, Name: controller.name})
	if err != nil {
		return nil, err
	}
	return pb.NewPoolServiceClient(connection).ListNodes(ctx, &pb.Empty{})
}

// markStale records the incarnations that views hold for nodes whose process has exited.
func (s *startup) markStale(views []poolView, exitedNodes []*member) {
	for _, view := range views {
		for _, node := range exitedNodes {
			s.staleIncarnations[view.nodes[node.name].GetRecord().GetPeer().GetIncarnation()] = true
		}
	}
}

// findAbsentNode returns nil if every view shows the present process of each of nodes as alive.
func (s *startup) findAbsentNode(views []poolView, nodes []*member) *blocker {
	for _, view := range views {
		for _, node := range nodes {
			status := view.nodes[node.name]
			// A controller that has just started presumes nodes alive, but has a load only for those with a heartbeat.
			hasHeartbeat := status.GetHealth() == pb.NodeHealth_NODE_HEALTH_ALIVE && status.GetLoad() != nil
			if !hasHeartbeat || s.staleIncarnations[status.GetRecord().GetPeer().GetIncarnation()] {
				return &blocker{node, "has not reported to " + view.controller.name}
			}
		}
	}
	return nil
}
