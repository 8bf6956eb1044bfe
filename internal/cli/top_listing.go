package cli

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// slotListing divides a demand for CPU slots.
type slotListing struct {
	Running uint32 `json:"running"`
	Waiting uint32 `json:"waiting"`
	Yielded uint32 `json:"yielded"`
}

func (l *slotListing) addSlots(other slotListing) {
	l.Running, l.Waiting, l.Yielded = l.Running+other.Running, l.Waiting+other.Waiting, l.Yielded+other.Yielded
}

// buildCounts counts unended builds by state.
type buildCounts struct {
	Running int `json:"running"`
	Stopped int `json:"stopped"`
	Queued  int `json:"queued"`
}

func (c *buildCounts) addBuild(state pb.BuildState) {
	switch state {
	case pb.BuildState_BUILD_STATE_QUEUED:
		c.Queued++
	case pb.BuildState_BUILD_STATE_STOPPED:
		c.Stopped++
	default:
		c.Running++
	}
}

type topUser struct {
	Name   string      `json:"name"`
	Builds buildCounts `json:"builds"`
	Slots  slotListing `json:"slots"`
}

type topBuild struct {
	buildListing
	Slots   slotListing `json:"slots"`
	details string
}

type topNode struct {
	nodeListing
	// IsUnstable is set for a while after the node was silent or has restarted.
	IsUnstable bool `json:"unstable"`
}

// topListing is the output of `top --json`.
type topListing struct {
	Slots struct {
		Total uint32 `json:"total"`
		slotListing
	} `json:"slots"`
	NodeCount    int         `json:"node_count"`
	BuildCounts  buildCounts `json:"build_counts"`
	Users        []*topUser  `json:"users"`
	Builds       []topBuild  `json:"builds"`
	ProblemNodes []topNode   `json:"problem_nodes"`
}

// newTopListing orders users and builds by their running slots. Stopped builds go first, and queued ones last.
func newTopListing(activity *pb.PoolActivity, now time.Time) *topListing {
	listing := &topListing{NodeCount: len(activity.Nodes), Users: []*topUser{}, Builds: []topBuild{}, ProblemNodes: []topNode{}}
	slotsByBuild := map[ids.Build]slotListing{}
	for _, node := range activity.Nodes {
		isAlive, isDraining := node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE, node.Record.GetDraining()
		if !isAlive || node.Impairment != nil || node.Instability > 0 || isDraining && !node.Record.Router {
			listing.ProblemNodes = append(listing.ProblemNodes, topNode{newNodeListing(node), node.Instability > 0})
		}
		if !isAlive {
			continue
		}
		if !isDraining {
			listing.Slots.Total += node.Record.GetSlots()
		}
		for _, use := range node.Load.GetSlotUses() {
			// The total also has the builds that have ended since the node's last heartbeat.
			slots, added := slotsByBuild[use.Build], slotListing{use.RunningCount, use.QueuedCount, use.YieldedCount}
			slots.addSlots(added)
			listing.Slots.addSlots(added)
			slotsByBuild[use.Build] = slots
		}
	}
	users := map[string]*topUser{}
	for index, build := range newBuildListings(activity.Builds, now) {
		status := activity.Builds[index]
		user, slots := cmp.Or(users[status.Owner], &topUser{Name: status.Owner}), slotsByBuild[status.Build]
		users[status.Owner] = user
		user.Builds.addBuild(status.State)
		user.Slots.addSlots(slots)
		listing.BuildCounts.addBuild(status.State)
		listing.Builds = append(listing.Builds, topBuild{build, slots, describeDetails(status, now)})
	}
	listing.Users = slices.AppendSeq(listing.Users, maps.Values(users))
	slices.SortFunc(listing.Users, func(left, right *topUser) int {
		return cmp.Or(cmp.Compare(right.Slots.Running, left.Slots.Running), cmp.Compare(left.Name, right.Name))
	})
	getRank := func(build topBuild) int {
		if build.StopListing != nil {
			return -1
		}
		return int(build.QueuePosition)
	}
	slices.SortStableFunc(listing.Builds, func(left, right topBuild) int {
		return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(right.Slots.Running, left.Slots.Running))
	})
	return listing
}
