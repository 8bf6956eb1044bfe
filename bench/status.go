package main

import (
	"context"
	"fmt"

	"allstop/internal/localcluster"
)

// nodeStatus is an element of the output of `allstop nodes`.
type nodeStatus struct {
	Name, State string
	Slots       int
}

func (e *environment) listNodes(ctx context.Context) ([]nodeStatus, error) {
	var output struct{ Nodes []nodeStatus }
	err := e.run(ctx, &output, "nodes", "--json")
	return output.Nodes, err
}

// getCoordinator returns the name of the controller that coordinates build.
func (e *environment) getCoordinator(ctx context.Context, build string) (string, error) {
	var output struct {
		Builds []struct{ Build, Coordinator string }
	}
	if err := e.run(ctx, &output, "ps", "--json"); err != nil {
		return "", err
	}
	for _, status := range output.Builds {
		if status.Build == build {
			return status.Coordinator, nil
		}
	}
	return "", fmt.Errorf("ps does not list the build %s", build)
}

// listMembers returns the processes of the local cluster by name.
func (e *environment) listMembers(ctx context.Context) (map[string]localcluster.MemberStatus, error) {
	var status localcluster.Status
	err := e.run(ctx, &status, "cluster", "status", "--directory", e.clusterDirectory, "--json")
	members := map[string]localcluster.MemberStatus{}
	for _, member := range status.Members {
		members[member.Name] = member
	}
	return members, err
}
