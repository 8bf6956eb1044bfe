package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// This file chooses the nodes of a build, and the shards of its new threads.

// candidate is a node that may get a shard.
type candidate struct {
	*pb.NodeStatus
	stability  uint64
	shardCount int
	load       float64
}

// compareSuitability orders stable nodes first, and then those with the fewest shards of the build.
func compareSuitability(left, right candidate) int {
	return cmp.Or(cmp.Compare(right.stability, left.stability), cmp.Compare(left.shardCount, right.shardCount))
}

// listCandidates returns the usable nodes that match selector, unimpaired if any is, in random order.
func (p *plan) listCandidates(selector map[string]string) []candidate {
	nodes := preferUnimpaired(filterByLabels(p.nodes.usable, selector))
	candidates := make([]candidate, len(nodes))
	for index, nodeIndex := range rand.Perm(len(nodes)) {
		node := nodes[nodeIndex]
		candidates[index] = candidate{node, p.nodes.getStability(node), p.shardCounts[node.Record.Peer.Name], p.computeLoad(node)}
	}
	return candidates
}

// computeLoad returns the load of node for each of its slots. For a build of normal priority,
// all work of low priority counts as less than one slot, and so only breaks ties.
func (p *planner) computeLoad(node *pb.NodeStatus) float64 {
	load := float64(node.Load.GetSlotDemand() + node.Load.GetBuildCount())
	if lowLoad := float64(node.Load.GetLowSlotDemand() + node.Load.GetLowBuildCount()); !p.isLowPriority {
		load += lowLoad/(lowLoad+1) - lowLoad
	}
	return load / float64(max(node.Record.Slots, 1))
}

// chooseOwner returns a node for one shard, or nil. It picks at random from the least loaded quarter
// of the most suitable nodes. All builds leave a failed node at the same time and see the same loads,
// so the single best node would have to replay all their shards.
func (p *plan) chooseOwner(selector map[string]string) *pb.NodeStatus {
	candidates := p.applyNodeLimit(p.listCandidates(selector))
	if len(candidates) == 0 {
		return nil
	}
	best := slices.MinFunc(candidates, compareSuitability)
	candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return compareSuitability(other, best) != 0 })
	// The order is random, so the search takes about four trials.
	index := slices.IndexFunc(candidates, func(node candidate) bool {
		lessLoadedCount := 0
		for _, other := range candidates {
			if other.load < node.load {
				lessLoadedCount++
			}
		}
		return 4*lessLoadedCount < len(candidates)
	})
	return candidates[index].NodeStatus
}

// applyNodeLimit returns those of candidates that have a shard, if any has and the build has --max-nodes nodes that it will keep.
func (p *plan) applyNodeLimit(candidates []candidate) []candidate {
	if p.maxNodeCount == 0 || !slices.ContainsFunc(candidates, func(node candidate) bool { return node.shardCount > 0 }) {
		return candidates
	}
	nodeCount := 0
	for name := range p.shardCounts {
		if node := p.nodes.byName[name]; !node.Record.Draining && !p.nodes.isDead(node.Record.Peer) && node.Impairment == nil {
			nodeCount++
		}
	}
	return slices.DeleteFunc(candidates, func(node candidate) bool { return node.shardCount == 0 && nodeCount >= p.maxNodeCount })
}

// placeThreads returns a shard for each of count new threads, or why no registered node can have them.
// The threads go to new nodes while the build may grow, and then round robin, in proportion to the nodes' slots.
func (p *plan) placeThreads(selector map[string]string, count int) (placements []uint32, reason string) {
	key := shard.FormatLabels(selector)
	rotation := p.rotations[key]
	if rotation == nil {
		if !p.waitsForLabels && len(filterByLabels(p.nodes.all, selector)) == 0 {
			return nil, fmt.Sprintf("no node has the labels %s; the available labels are %s", key, p.nodes.listLabels())
		}
		if placements, rotation = p.growShards(shortage{selector: selector, count: count}); len(placements) > 0 {
			// The round robin continues with the shards that have had no thread in this round.
			p.cursors[key] = 0
		}
		if len(rotation) == 0 {
			rotation = []uint32{p.addShard(selector, p.chooseOwner(selector))}
		}
		rotation = p.repeatBySlots(rotation)
	}
	for len(placements) < count {
		p.rotations[key] = rotation
		placements = append(placements, rotation[p.cursors[key]%len(rotation)])
		p.cursors[key]++
	}
	return placements, ""
}

// repeatBySlots returns a round robin sequence in which each of shards occurs in proportion to its node's
// slots, rounded down to a multiple of the smallest slot count. It overwrites shards.
func (p *plan) repeatBySlots(shards []uint32) (rotation []uint32) {
	countSlots := func(id uint32) uint32 {
		return min(max(p.nodes.findStatus(p.shards[id].Current.GetOwner()).GetRecord().GetSlots(), 1), maxCountedSlotCount)
	}
	minSlotCount := countSlots(slices.MinFunc(shards, func(left, right uint32) int { return cmp.Compare(countSlots(left), countSlots(right)) }))
	for slotCount := 2 * minSlotCount; len(shards) > 0; slotCount += minSlotCount {
		rotation = append(rotation, shards...)
		shards = slices.DeleteFunc(shards, func(id uint32) bool { return countSlots(id) < slotCount })
	}
	return rotation
}

// growShards adds shards for the threads of demand, on the most suitable nodes that have no shard with
// demand.selector. Each added shard takes one new thread, or as many waiting threads as its node has free
// slots. rotation lists all shards that should take threads with that selector.
func (p *plan) growShards(demand shortage) (added, rotation []uint32) {
	var usable, others []uint32
	hasShard, candidates := map[ids.Node]bool{}, p.listCandidates(demand.selector)
	acceptsImpaired := len(candidates) > 0 && candidates[0].Impairment != nil
	for _, record := range p.shards {
		if record.IsRetired || !maps.Equal(record.Selector, demand.selector) {
			continue
		}
		owner := record.Current.GetOwner()
		if node := p.nodes.findStatus(owner); isUsable(node) && (node.Impairment == nil || acceptsImpaired) && !hasShard[owner.Name] &&
			shard.MatchNode(node.Record, record.Selector) {
			usable, hasShard[owner.Name] = append(usable, record.Id), true
		} else {
			others = append(others, record.Id)
		}
	}
	// countThreads returns the number of the threads that a new shard on node would take.
	countThreads := func(node candidate) int {
		switch {
		case hasShard[node.Record.Peer.Name] || len(p.nodes.usable) < 2 || node.shardCount == 0 && len(p.shardCounts) >= p.getNodeLimit(demand):
			return 0
		case !demand.isWaiting:
			return 1
		case node.Impairment != nil:
			return 0
		}
		return int(countFreeSlots(node.Load.GetFreeSlots(), p.isLowPriority))
	}
	candidates = slices.DeleteFunc(candidates, func(node candidate) bool { return countThreads(node) == 0 })
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(compareSuitability(left, right), cmp.Compare(left.load, right.load))
	})
	for _, node := range candidates {
		if count := countThreads(node); demand.count > 0 && count > 0 {
			added, demand.count = append(added, p.addShard(demand.selector, node.NodeStatus)), demand.count-count
		}
	}
	if usable = append(usable, added...); len(usable) == 0 {
		return nil, others
	}
	return added, usable
}

// getNodeLimit returns the number of nodes up to which the build may grow for demand. Without --max-nodes, only waiting
// threads grow it beyond limits.DefaultNodeCount, so that the stops of a build without commands involve few nodes.
func (p *planner) getNodeLimit(demand shortage) int {
	if demand.isWaiting {
		return cmp.Or(p.maxNodeCount, math.MaxInt)
	}
	return cmp.Or(p.maxNodeCount, limits.DefaultNodeCount)
}
