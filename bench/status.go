package main

import (
	"context"
	"fmt"
	"slices"

	"allstop/internal/client/localcluster"
)

// nodeStatus is an element of the output of `allstop nodes`.
type nodeStatus struct {
	Draining    bool `json:"draining"`
	Name, State string
	Slots       int
}

func (e *environment) listNodes(ctx context.Context) ([]nodeStatus, error) {
	var output struct{ Nodes []nodeStatus }
	err := e.runClient(ctx, &output, "nodes", "--json")
	return output.Nodes, err
}

func (e *environment) listLiveNodes(ctx context.Context) ([]nodeStatus, error) {
	nodes, err := e.listNodes(ctx)
	return slices.DeleteFunc(nodes, func(node nodeStatus) bool { return node.State != "alive" || node.Draining }), err
}

// countSlots returns the CPU slots of up to maxNodeCount live nodes.
func (e *environment) countSlots(ctx context.Context, maxNodeCount int) (slotCount int, err error) {
	nodes, err := e.listLiveNodes(ctx)
	for _, node := range nodes[:min(len(nodes), maxNodeCount)] {
		slotCount += node.Slots
	}
	return slotCount, err
}

// buildStatus is an element of the output of `allstop ps`.
type buildStatus struct{ Build, Name, State, Coordinator string }

func (b buildStatus) isActive() bool {
	return b.State == "queued" || b.State == "running" || b.State == "stopped"
}

func (e *environment) listBuilds(ctx context.Context) ([]buildStatus, error) {
	var output struct{ Builds []buildStatus }
	err := e.runClient(ctx, &output, "ps", "--json")
	return output.Builds, err
}

// getCoordinator returns the name of the controller that coordinates build.
func (e *environment) getCoordinator(ctx context.Context, build string) (string, error) {
	builds, err := e.listBuilds(ctx)
	if err != nil {
		return "", err
	}
	for _, status := range builds {
		if status.Build == build {
			return status.Coordinator, nil
		}
	}
	return "", fmt.Errorf("ps does not list the build %s", build)
}

// listMembers returns the processes of the local cluster by name.
func (e *environment) listMembers(ctx context.Context) (map[string]localcluster.MemberStatus, error) {
	var status localcluster.Status
	err := e.runClient(ctx, &status, "cluster", "status", "--directory", e.clusterDirectory, "--json")
	members := map[string]localcluster.MemberStatus{}
	for _, member := range status.Members {
		members[member.Name] = member
	}
	return members, err
}
