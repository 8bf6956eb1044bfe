package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

// This file chooses the nodes of a build, and the shards of its new threads.

// slowSpeedPercent is the share of the pool's upper-quartile speed below which a node counts as slow.
const slowSpeedPercent = 80

// rankNodes returns the usable nodes that match selector, unimpaired if any is: the stable ones first, then the least loaded, and then the fast ones.
func (p *plan) rankNodes(selector map[string]string) []*pb.NodeStatus {
	nodes := preferUnimpaired(filterByLabels(p.nodes.usable, selector))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	getLoad := func(node *pb.NodeStatus) float64 {
		return float64(node.Load.GetSlotDemand()+node.Load.GetBuildCount()) / float64(max(node.Record.Slots, 1))
	}
	// Builds that start together and take only a part of the pool would otherwise all choose its fast part.
	var fastSpeed uint32
	if len(nodes) > 0 && len(nodes) <= p.maxNodeCount {
		speeds := make([]uint32, len(nodes))
		for index, node := range nodes {
			speeds[index] = node.Record.Speed
		}
		slices.Sort(speeds)
		fastSpeed = speeds[len(speeds)*3/4] * slowSpeedPercent / 100
	}
	slices.SortStableFunc(nodes, func(left, right *pb.NodeStatus) int {
		return cmp.Or(
			cmp.Compare(p.nodes.getStability(right), p.nodes.getStability(left)),
			cmp.Compare(p.shardCounts[left.Record.Peer.Name], p.shardCounts[right.Record.Peer.Name]),
			cmp.Compare(getLoad(left), getLoad(right)),
			cmp.Compare(min(right.Record.Speed, fastSpeed), min(left.Record.Speed, fastSpeed)))
	})
	return nodes
}

func (p *plan) chooseOwner(selector map[string]string) *pb.NodeStatus {
	if nodes := p.rankNodes(selector); len(nodes) > 0 {
		return nodes[0]
	}
	return nil
}

// placeThreads returns a shard for each of count new threads, or why no registered node can have them.
// The threads go to new nodes while the build may grow, and then round robin, in proportion to the nodes' slots.
func (p *plan) placeThreads(selector map[string]string, count int) (placements []uint32, reason string) {
	key := shard.FormatLabels(selector)
	rotation := p.rotations[key]
	if rotation == nil {
		if len(filterByLabels(p.nodes.all, selector)) == 0 {
			return nil, fmt.Sprintf("no node has the labels %s; the available labels are %s", key, p.nodes.listLabels())
		}
		if placements, rotation = p.growShards(selector, count); len(placements) > 0 {
			// The round robin continues with the shards that have had no thread in this round.
			p.cursors[key] = 0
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

// repeatBySlots returns shards, followed by further rounds of those whose nodes have a multiple of the fewest slots.
func (p *plan) repeatBySlots(shards []uint32) (rotation []uint32) {
	countSlots := func(id uint32) uint32 {
		return max(p.nodes.findStatus(p.shards[id].Current.GetOwner()).GetRecord().GetSlots(), 1)
	}
	unit := countSlots(slices.MinFunc(shards, func(left, right uint32) int { return cmp.Compare(countSlots(left), countSlots(right)) }))
	for slotCount := 2 * unit; len(shards) > 0; slotCount += unit {
		rotation = append(rotation, shards...)
		shards = slices.DeleteFunc(shards, func(id uint32) bool { return countSlots(id) < slotCount })
	}
	return rotation
}

// growShards adds up to count shards with selector, on nodes that have none. It also returns all shards
// that should take such threads, of which there is at least one.
func (p *plan) growShards(selector map[string]string, count int) (added, rotation []uint32) {
	var usable, others []uint32
	covered, candidates := map[ids.Node]bool{}, p.rankNodes(selector)
	acceptsImpaired := len(candidates) > 0 && candidates[0].Impairment != nil
	for _, record := range p.shards {
		if !maps.Equal(record.Selector, selector) {
			continue
		}
		owner := record.Current.GetOwner()
		if node := p.nodes.findStatus(owner); isUsable(node) && (node.Impairment == nil || acceptsImpaired) && !covered[owner.Name] {
			usable, covered[owner.Name] = append(usable, record.Id), true
		} else {
			others = append(others, record.Id)
		}
	}
	for _, node := range candidates {
		name := node.Record.Peer.Name
		mayGrow := p.shardCounts[name] > 0 || len(p.shardCounts) < p.maxNodeCount
		if len(added) < count && !covered[name] && mayGrow && len(p.nodes.usable) > 1 {
			added = append(added, p.addShard(selector, node))
		}
	}
	if usable = append(usable, added...); len(usable) == 0 {
		if usable = others; len(usable) == 0 {
			usable = []uint32{p.addShard(selector, p.chooseOwner(selector))}
		}
	}
	return added, usable
}

// addIdleNodes adds shards on further nodes with free slots, beyond maxNodeCount, until those cover lack. Waiting threads then move there.
func (p *plan) addIdleNodes(lack shortage) {
	for _, node := range p.rankNodes(lack.selector) {
		freeCount := int(node.Load.GetFreeSlots().GetCount())
		if lack.count > 0 && freeCount > 0 && node.Impairment == nil && p.shardCounts[node.Record.Peer.Name] == 0 {
			p.addShard(lack.selector, node)
			lack.count -= freeCount
		}
	}
}
