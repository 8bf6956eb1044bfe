package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

func (s *administrationService) SetQuota(ctx context.Context, change *pb.Quota) (*pb.Empty, error) {
	c := s.controller
	user, err := c.synchronizeFor(ctx, identity.RoleAdministrator)
	if err != nil {
		return nil, err
	}
	if change.User != "" {
		if err := checkSubject(identity.RoleUser, change.User); err != nil {
			return nil, err
		}
	}
	detail := cmp.Or(change.User, "(default)")
	if change.QueuedBuildCount != nil {
		detail += fmt.Sprint(", queued builds ", *change.QueuedBuildCount)
	}
	if change.StoredSize != nil {
		detail += fmt.Sprint(", stored bytes ", *change.StoredSize)
	}
	command := &pb.PoolCommand{Kind: &pb.PoolCommand_SetQuota{SetQuota: change}}
	return &pb.Empty{}, c.applyRequest(ctx, "quota "+change.User, newAuditRecord(user, "quota", 0, detail), command)
}

func (s *poolService) ListQuotas(ctx context.Context, _ *pb.Empty) (*pb.QuotaList, error) {
	c := s.controller
	caller, err := c.synchronizeForUser(ctx)
	if err != nil {
		return nil, err
	}
	users := []string{"", caller.Name}
	if caller.Role == identity.RoleAdministrator {
		users = append(users, c.state.ListQuotaUsers()...)
		for _, reservation := range c.state.ListReservations() {
			users = append(users, reservation.Owner)
		}
	}
	slices.Sort(users)
	users = slices.Compact(users)
	sizes, queuedCounts := c.measureStoredSizes(ctx, users...), map[string]uint32{}
	for _, record := range c.state.ListQueuedBuilds() {
		queuedCounts[record.Owner]++
	}
	list := &pb.QuotaList{}
	for _, user := range users {
		list.Quotas = append(list.Quotas, &pb.QuotaStatus{Quota: c.state.GetQuota(user), QueuedBuildCount: queuedCounts[user], StoredSize: sizes[user]})
	}
	return list, nil
}

// measureStoredSizes asks the nodes that any controller hears for the bytes that the builds and uploads of each of users take. users is sorted.
func (c *controller) measureStoredSizes(ctx context.Context, users ...string) map[string]int64 {
	builds := map[string][]ids.Build{}
	for _, reservation := range c.state.ListReservations() {
		if _, isListed := slices.BinarySearch(users, reservation.Owner); isListed {
			builds[reservation.Owner] = append(builds[reservation.Owner], reservation.Build)
		}
	}
	if len(builds) == 0 {
		return nil
	}
	var nodes []ids.Node
	for _, node := range c.describeNodes(ctx) {
		if isAlive(node) && !node.Record.Router {
			nodes = append(nodes, node.Record.Peer.Name)
		}
	}
	owners := slices.Collect(maps.Keys(builds))
	buildLists, sizes := make([][]ids.Build, len(owners)), map[string]int64{}
	for index, owner := range owners {
		buildLists[index] = builds[owner]
	}
	for index, size := range c.artifacts.MeasureStoredSizes(ctx, nodes, buildLists) {
		sizes[owners[index]] = size
	}
	return sizes
}

// checkStoredSize precedes the allocation of a build id, and so the upload of the build's workspace.
func (c *controller) checkStoredSize(ctx context.Context, user string) error {
	limit := c.state.GetQuota(user).GetStoredSize()
	if limit < 0 {
		return nil
	}
	if size := c.measureStoredSizes(ctx, user)[user]; size >= limit {
		return status.Errorf(codes.ResourceExhausted, "limit exceeded: the builds of user %s store %.1f MiB on the nodes, and the quota is %d MiB; "+
			"builds expire %v after their end, or an administrator can run `allstop quota set`", user, float64(size)/(1<<20), limit>>20, c.config.Retention)
	}
	return nil
}
