package controller

import (
	"context"
	"fmt"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/coordinator"
)

// describeBuilds returns a status for each record. That of a running build comes from its coordinator,
// or reports that the coordinator has not answered.
func (c *controller) describeBuilds(ctx context.Context, records ...*pb.BuildRecord) []*pb.BuildStatus {
	remoteStatuses := c.fetchRemoteStatuses(ctx, records)
	statuses, positions := make([]*pb.BuildStatus, len(records)), map[ids.Build]uint32{}
	if slices.ContainsFunc(records, (*pb.BuildRecord).GetQueued) {
		for index, record := range c.state.ListQueuedBuilds() {
			positions[record.Id] = uint32(index + 1)
		}
	}
	for index, record := range records {
		if buildStatus := remoteStatuses[record.Id]; buildStatus != nil {
			statuses[index] = buildStatus
			continue
		}
		if statuses[index] = c.describeBuild(record); record.Queued {
			statuses[index].QueuePosition = positions[record.Id]
		}
		if isRunning(record) && c.coordinators.findCoordinator(record) == nil {
			statuses[index].WaitingReason = fmt.Sprintf("its coordinator on %s does not answer", record.Coordinator)
		}
	}
	return statuses
}

// describeBuild returns a new status from the coordinator if it runs here, or else from the record.
func (c *controller) describeBuild(record *pb.BuildRecord) *pb.BuildStatus {
	if running := c.coordinators.findCoordinator(record); running != nil && record.End == nil {
		return c.addCoordinatorAddress(running.GetStatus())
	}
	buildStatus := c.addCoordinatorAddress(coordinator.DescribeBuild(record))
	if record.Queued {
		buildStatus.State, buildStatus.WaitingReason = pb.BuildState_BUILD_STATE_QUEUED, "queued, because the pool is at its limit of running builds"
		if c.state.IsHistoryUnconfirmed() {
			buildStatus.WaitingReason = "queued, because the controllers have restarted and wait for the nodes"
		} else if buildStatus.IsLowPriority {
			buildStatus.WaitingReason += ", and those of normal priority go first"
		}
	}
	return buildStatus
}

// addCoordinatorAddress returns a copy of the status of an unended build, with the address set.
func (c *controller) addCoordinatorAddress(buildStatus *pb.BuildStatus) *pb.BuildStatus {
	if buildStatus.End != nil {
		return buildStatus
	}
	raftStatus, _ := c.raft.GetStatus()
	member, _ := raftStatus.FindMember(buildStatus.Coordinator)
	buildStatus = buildStatus.CloneVT()
	buildStatus.CoordinatorAddress = member.Address
	return buildStatus
}

func isRunning(record *pb.BuildRecord) bool {
	return record.End == nil && !record.Queued
}

// fetchRemoteStatuses returns the statuses of the running builds among records that other controllers
// coordinate, as far as those answer in time.
func (c *controller) fetchRemoteStatuses(ctx context.Context, records []*pb.BuildRecord) map[ids.Build]*pb.BuildStatus {
	requests := map[string]*pb.CoordinatedBuildsRequest{}
	for _, record := range records {
		if isRunning(record) && record.Coordinator != c.name {
			if requests[record.Coordinator] == nil {
				requests[record.Coordinator] = &pb.CoordinatedBuildsRequest{}
			}
			requests[record.Coordinator].Builds = append(requests[record.Coordinator].Builds, record.Id)
		}
	}
	statuses := map[ids.Build]*pb.BuildStatus{}
	if len(requests) == 0 {
		return statuses
	}
	for _, list := range callPeers(ctx, c, func(ctx context.Context, name string, client pb.ControllerServiceClient) (*pb.BuildList, error) {
		if requests[name] == nil {
			return &pb.BuildList{}, nil
		}
		return client.ListCoordinatedBuilds(ctx, requests[name])
	}) {
		for _, buildStatus := range list.Builds {
			statuses[buildStatus.Build] = buildStatus
		}
	}
	return statuses
}
