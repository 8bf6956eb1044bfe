package epoch

import (
	"cmp"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/stop/snapshot"
)

// nodeIncarnation identifies a node agent from its start to its exit.
type nodeIncarnation struct {
	name        ids.Node
	incarnation uint64
}

func getNodeIncarnation(peer *pb.Peer) nodeIncarnation {
	return nodeIncarnation{peer.GetName(), peer.GetIncarnation()}
}

// member is a node that owns a shard of the build, or its client agent. Only members get directives. A restarted node is another member.
type member struct {
	nodeIncarnation
	labels map[string]string
	health pb.NodeHealth
	// recoveredShards lists the member's shards that are past their first generation, and so may have threads before they open.
	recoveredShards []ids.Shard

	// mode is that of the last directive, and modeSequence the first sequence with that mode.
	// Answers to earlier directives are stale.
	mode         pb.Mode
	modeSequence uint64
	// Each directive carries the breakpoints until the node acknowledges one from breakpointSequence on.
	hasBreakpoints     bool
	breakpointSequence uint64
	// isResumedWithBreakpoints is set if the directive that ended the node's confirmed stop carried the present breakpoints.
	isResumedWithBreakpoints bool
	// unconfirmedSize is the size of the sets of breakpoints that the node may not have received, and lastSetSequence that of the last one.
	unconfirmedSize int
	lastSetSequence uint64
	// isAnnouncedSlow is set once the sessions know that the node has not acknowledged the breakpoints.
	isAnnouncedSlow bool

	// clockCorrectionCount is the number of directives that correctClock has sent since the mode last changed.
	clockCorrectionCount int
	// unprobed is set while the node may be in a stop that an earlier term published.
	unprobed bool
	// report is present only while the node is in contact and has not been directed to run since.
	report *snapshot.Report
	// awaited is set while the open epoch waits for a report of the node that has all its threads, stopped.
	// It decides when the stop is published, not whether it is complete.
	awaited bool
	// transitTime is the mean that updateTransitTimes keeps.
	transitTime time.Duration
}

func (m *member) isAlive() bool { return m.health == pb.NodeHealth_NODE_HEALTH_ALIVE }

func (m *member) mayRun() bool { return m.mode == pb.Mode_MODE_RUN || m.mode == pb.Mode_MODE_STEP }

func (m *member) hasConfirmedStop() bool { return m.report != nil && m.report.UnconfirmedCount == 0 }

func (m *member) invalidateBreakpoints() {
	m.hasBreakpoints, m.isResumedWithBreakpoints, m.breakpointSequence = false, false, 0
}

// getSilentState returns the state of the threads of a member that has no report.
func (m *member) getSilentState() pb.ThreadState {
	switch m.health {
	case pb.NodeHealth_NODE_HEALTH_ALIVE:
		return pb.ThreadState_THREAD_STATE_UNCONFIRMED
	case pb.NodeHealth_NODE_HEALTH_UNREACHABLE:
		return pb.ThreadState_THREAD_STATE_UNREACHABLE
	default:
		return pb.ThreadState_THREAD_STATE_LOST
	}
}

// shardOwnership is an unbroken series of generations of a shard with one owner. A new generation
// that only replaces a backup continues it.
type shardOwnership struct {
	owner           nodeIncarnation
	firstGeneration uint32
}

// shardEntry is a shard's present ownership and generation.
type shardEntry struct {
	shardOwnership
	generation uint32
	// firstUnbrokenGeneration begins the earliest ownership from which only handovers lead to the present one.
	firstUnbrokenGeneration uint32
}

// SetTopology makes the owners of shards the members, with the health and incarnation in nodes.
func (c *Coordinator) SetTopology(shards []*pb.Shard, nodes []*pb.NodeStatus, now time.Time) {
	if c.phase == PhaseEnded {
		return
	}
	if c.phase == PhaseStopping && c.stop.state == awaitingPlacement && len(shards) > 0 {
		// The budget begins when main is placed.
		c.stop.budgetEnd = now.Add(StopTimeout)
	}
	reassigned, handedOver := c.updateOwnership(shards)
	directed := c.updateMembers(nodes)
	// A shard starts only after a directive that is later than its assignment.
	for _, id := range reassigned {
		directed = addMember(directed, c.membersByName[c.shards[id].owner.name])
	}
	c.directMembers(c.followHandovers(handedOver, directed), now)
	if c.step != nil && c.stop == nil && !c.isStepReachable() {
		c.openEpoch(&stop{required: true}, now)
	}
	c.finishProbingIfAnswered(now)
	c.publishIfReady(now)
	c.reviseSilentShards()
}

// HandleSessionStart repeats the node's directive, since any frame may have been lost.
func (c *Coordinator) HandleSessionStart(node ids.Node, now time.Time) {
	if m := c.membersByName[node]; m != nil {
		m.invalidateBreakpoints()
		c.directMembers([]*member{m}, now)
	}
}

// GetIncarnation returns 0 unless node is a member that is in contact.
func (c *Coordinator) GetIncarnation(node ids.Node) uint64 {
	if m := c.membersByName[node]; m != nil && m.isAlive() {
		return m.incarnation
	}
	return 0
}

// FindOwner returns the node that hosts the shard, if it is in contact.
func (c *Coordinator) FindOwner(shard ids.Shard) (node ids.Node, found bool) {
	if m := c.findOwner(shard); m != nil && m.isAlive() {
		return m.name, true
	}
	return "", false
}

// findOwner returns nil if the shard has no owner or its owner has restarted.
func (c *Coordinator) findOwner(shard ids.Shard) *member {
	if int(shard) >= len(c.shards) {
		return nil
	}
	owner := c.shards[shard].owner
	if m := c.membersByName[owner.name]; m != nil && m.nodeIncarnation == owner {
		return m
	}
	return nil
}

// addMember appends m unless it is nil or among members.
func addMember(members []*member, m *member) []*member {
	if m == nil || slices.Contains(members, m) {
		return members
	}
	return append(members, m)
}

// updateOwnership returns the shards that have got a new owner since its last call, and those of them that have been handed over.
func (c *Coordinator) updateOwnership(shards []*pb.Shard) (reassigned, handedOver []ids.Shard) {
	inherited := c.config.Term > 1 && len(c.shards) == 0
	for index, shard := range shards {
		ownership := shardOwnership{getNodeIncarnation(shard.Current.GetOwner()), shard.Current.GetGeneration()}
		if index >= len(c.shards) || c.shards[index].owner != ownership.owner {
			reassigned = append(reassigned, ids.Shard(index))
		}
		switch {
		case index >= len(c.shards):
			if shard.Active != nil && getNodeIncarnation(shard.Active.Owner) == ownership.owner {
				ownership.firstGeneration = shard.Active.Generation
			}
			c.shards = append(c.shards, shardEntry{shardOwnership: ownership, firstUnbrokenGeneration: ownership.firstGeneration})
			if inherited && c.takeover != nil {
				c.takeover.inheritedOwners = append(c.takeover.inheritedOwners, ownership.owner)
			}
			if inherited && shard.Active != nil {
				c.unlistedShards[ids.Shard(index)] = getNodeIncarnation(shard.Active.Owner)
			}
		case c.shards[index].owner == ownership.owner:
		case shard.Current.GetFollowsHandover():
			c.shards[index].shardOwnership, handedOver = ownership, append(handedOver, ids.Shard(index))
		default:
			c.shards[index].shardOwnership, c.shards[index].firstUnbrokenGeneration = ownership, ownership.firstGeneration
		}
		c.shards[index].generation = shard.Current.GetGeneration()
	}
	return reassigned, handedOver
}

// updateMembers returns the members that have joined or come back into contact.
func (c *Coordinator) updateMembers(nodes []*pb.NodeStatus) (contacted []*member) {
	statuses := make(map[ids.Node]*pb.NodeStatus, len(nodes))
	for _, status := range nodes {
		statuses[status.Record.GetPeer().GetName()] = status
	}
	previousMembers := c.membersByName
	c.members, c.membersByName = nil, make(map[ids.Node]*member, len(previousMembers))
	for owner := range c.iterateCandidates {
		status := statuses[owner.name]
		if status == nil || getNodeIncarnation(status.Record.Peer) != owner || c.membersByName[owner.name] != nil {
			continue
		}
		m := previousMembers[owner.name]
		if m == nil || m.nodeIncarnation != owner {
			m = &member{nodeIncarnation: owner, unprobed: c.phase == PhaseProbing}
		}
		wasAlive := m.isAlive()
		m.labels, m.health, m.recoveredShards = status.Record.Labels, status.Health, nil
		if !m.isAlive() {
			m.report, m.awaited = nil, false
		} else if !wasAlive {
			contacted = append(contacted, m)
		}
		c.members, c.membersByName[owner.name] = append(c.members, m), m
	}
	for id, shard := range c.shards {
		if m := c.findOwner(ids.Shard(id)); m != nil && shard.generation > 1 {
			m.recoveredShards = append(m.recoveredShards, ids.Shard(id))
			m.awaited = m.awaited || c.phase == PhaseStopping && m.report != nil && c.lacksRecoveredShard(m)
		}
	}
	slices.SortFunc(c.members, func(a, b *member) int { return cmp.Compare(a.name, b.name) })
	return contacted
}

// chooseMode returns the mode that the member must be in; unspecified while the build waits for Start.
func (c *Coordinator) chooseMode(m *member) pb.Mode {
	switch {
	case c.phase == PhaseStepping && m.nodeIncarnation == c.step.runner:
		return pb.Mode_MODE_STEP
	case c.phase == PhaseStepping || c.stop != nil:
		return pb.Mode_MODE_STOP
	case c.phase == PhaseProbing || m.unprobed:
		return pb.Mode_MODE_PROBE
	case c.started:
		return pb.Mode_MODE_RUN
	}
	return pb.Mode_MODE_UNSPECIFIED
}

// directChangedMembers directs the members whose mode must change. The others keep their reports.
func (c *Coordinator) directChangedMembers(now time.Time) {
	c.directMembers(sortSlowestFirst(c.selectMembers(func(m *member) bool { return c.chooseMode(m) != m.mode })), now)
}

func (c *Coordinator) selectMembers(isSelected func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return !isSelected(m) })
}

// directiveVariant holds what can differ between the directives of one sequence.
type directiveVariant struct {
	mode                                    pb.Mode
	consumedHitID                           uint64
	needsBreakpoints, defersAcknowledgement bool
}

// directMembers sends each of members its absolute state, under a new sequence. Equal directives form one Broadcast.
func (c *Coordinator) directMembers(members []*member, now time.Time) {
	if c.sequence++; c.phase == PhaseStopping && c.stop.coalescedRequest == nil && len(members) > 0 {
		c.stop.recordLimit(pb.CoalescingLimit_COALESCING_LIMIT_RECOVERY)
	}
	broadcastIndexes := map[directiveVariant]int{}
	for _, m := range members {
		variant := directiveVariant{mode: c.chooseMode(m), consumedHitID: c.consumedHits[m.nodeIncarnation], needsBreakpoints: !m.hasBreakpoints}
		if variant.mode == pb.Mode_MODE_UNSPECIFIED {
			continue
		}
		if variant.mode == pb.Mode_MODE_STOP && m.mayRun() {
			// The directive that let the node run has consumed its hits, so all running nodes get the same one to stop.
			variant.consumedHitID = 0
		}
		if variant.mode == pb.Mode_MODE_RUN && variant.needsBreakpoints && c.mayDeferAcknowledgement(m) {
			variant.defersAcknowledgement, m.isResumedWithBreakpoints = true, true
		}
		if variant.mode != m.mode {
			m.mode, m.modeSequence, m.report, m.awaited = variant.mode, c.sequence, nil, false
			m.clockCorrectionCount = 0
		}
		m.awaited = c.phase == PhaseStopping && m.isAlive() && (m.report == nil || m.awaited)
		if variant.needsBreakpoints && variant.mode != pb.Mode_MODE_PROBE {
			m.breakpointSequence = cmp.Or(m.breakpointSequence, c.sequence)
			m.unconfirmedSize, m.lastSetSequence = m.unconfirmedSize+c.breakpointSize, c.sequence
		}
		index, found := broadcastIndexes[variant]
		if !found {
			index, broadcastIndexes[variant] = len(c.effects.Directives), len(c.effects.Directives)
			c.effects.Directives = append(c.effects.Directives, Broadcast{Directive: c.newDirective(variant, now)})
		}
		c.effects.Directives[index].Nodes = append(c.effects.Directives[index].Nodes, m.name)
	}
}

func (c *Coordinator) newDirective(variant directiveVariant, now time.Time) *pb.Directive {
	directive := &pb.Directive{Sequence: c.sequence, Mode: variant.mode, Epoch: c.endedEpoch}
	if variant.mode == pb.Mode_MODE_PROBE {
		return directive
	}
	directive.ConsumedHitId, directive.ClockNs = variant.consumedHitID, c.clock.readNs(now)
	if c.step != nil {
		directive.Step = c.step.request
	}
	if variant.needsBreakpoints {
		directive.Breakpoints, directive.DefersAcknowledgement = c.breakpoints, variant.defersAcknowledgement
	}
	sendTimeNs := int64(now.Sub(c.config.TimestampOrigin))
	if variant.mode == pb.Mode_MODE_RUN {
		directive.SendTimeNs = sendTimeNs
	}
	if variant.mode != pb.Mode_MODE_STOP {
		return directive
	}
	if c.phase == PhaseStepping {
		// A node that joins now is stopped for the epoch that the step leads to.
		directive.Epoch = c.nextEpoch
	} else {
		directive.Epoch = c.stop.epoch
		if request := c.stop.coalescedRequest; request != nil {
			directive.Coalesce, directive.ClockNs, directive.WakerShard = true, c.limitHitClock(request.ClockNs, now), request.WakerShard
			directive.SendTimeNs, directive.IsFailure = sendTimeNs, request.IsFailure
		}
	}
	return directive
}

func (c *Coordinator) consumeHits(cursors []*pb.HitCursor) {
	for _, cursor := range cursors {
		node := nodeIncarnation{cursor.Node, cursor.Incarnation}
		c.consumedHits[node] = max(c.consumedHits[node], cursor.HitId)
	}
}
