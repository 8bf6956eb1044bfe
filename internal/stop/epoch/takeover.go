package epoch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// takeover collects the answers to a successor's probe.
type takeover struct {
	deadline time.Time
	statuses []*pb.GateStatus
	// clocks holds the build clock of each node that has ever run.
	clocks []probedClock
	// inheritedOwners holds the owner of each shard at the start of the term.
	inheritedOwners []nodeIncarnation
	// hasConclusiveStatus is set once a node has answered that any complete stop of the predecessor would have included.
	hasConclusiveStatus bool
}

type probedClock struct {
	buildClock
	status *pb.GateStatus
}

// mayLackStop reports whether the predecessor may have shown a stop that is in neither the saved state nor statuses.
// A complete stop is shown before it is saved, so for a moment only its nodes know of it. A partial one is saved first.
func (t *takeover) mayLackStop() bool { return len(t.inheritedOwners) > 0 && !t.hasConclusiveStatus }

func (t *takeover) addStatus(m *member, status *pb.GateStatus, now time.Time) {
	t.statuses = append(t.statuses, status)
	if !t.hasConclusiveStatus {
		// Raft may hold shards that the predecessor never applied, so an owner that has had no directive proves nothing,
		// unless it has the first shard, without which no stop is complete.
		shard := slices.Index(t.inheritedOwners, m.nodeIncarnation)
		t.hasConclusiveStatus = shard == 0 || shard > 0 && status.Mode != pb.Mode_MODE_UNSPECIFIED
	}
	if status.RunCount == 0 || m.isClient() {
		return
	}
	clock := buildClock{baseNs: status.ClockNs}
	if status.Mode == pb.Mode_MODE_RUN && !status.HasHits {
		clock.startAt(now)
	}
	t.clocks = append(t.clocks, probedClock{clock, status})
}

// HandleGateStatus takes the answer to a probe, or the acknowledgement of a directive.
func (c *Coordinator) HandleGateStatus(node ids.Node, status *pb.GateStatus, now time.Time) {
	m := c.membersByName[node]
	if m == nil {
		return
	}
	c.confirmBreakpoints(m, status.Sequence, now)
	c.correctClock(m, status, now)
	if !m.unprobed || m.mode != pb.Mode_MODE_PROBE || status.Sequence < m.modeSequence {
		return
	}
	m.unprobed = false
	switch {
	case c.phase == PhaseProbing:
		c.takeover.addStatus(m, status, now)
		c.finishProbingIfAnswered(now)
	case c.isDebugged() && c.isInterrupted(status):
		c.openEpoch(&stop{inherited: true, stepID: status.StepId, stepCancelled: status.HasStep}, now)
	default:
		c.directMembers([]*member{m}, now)
	}
}

// HandleShardState notes that the shard has sent its whole state, with its threads and its unsaved log lines.
func (c *Coordinator) HandleShardState(shard ids.Shard, now time.Time) {
	if m := c.findOwner(shard); m != nil && (m.mode == pb.Mode_MODE_STEP && c.shards[shard].isHandedOver() ||
		m.mode == pb.Mode_MODE_STOP && c.shards[shard].generation > 1 && (m.report == nil || c.findShardReport(shard, m.report) == nil)) {
		// The shard has started during a step or a stop. A report that is on its way may lack it too.
		c.directMembers([]*member{m}, now)
	}
	if _, isUnlisted := c.unlistedShards[shard]; isUnlisted {
		delete(c.unlistedShards, shard)
		c.publishIfReady(now)
	}
	c.reviseSilentShards()
}

// LacksThreadList reports whether the threads of a shard of an earlier term are known neither from its owner nor from its backups.
func (c *Coordinator) LacksThreadList(shard ids.Shard) bool {
	_, isUnlisted := c.unlistedShards[shard]
	return isUnlisted && !c.backupListedShards[shard]
}

// NeedsBackupListing reports whether the open epoch lacks the threads of shard, and cannot expect them from its owner. Each backup decodes
// its whole copy for a listing, so an owner that is in contact has until the stop has nothing else to wait for.
func (c *Coordinator) NeedsBackupListing(shard ids.Shard) bool {
	if !c.LacksThreadList(shard) {
		return false
	}
	return !c.isOwnerInContact(c.unlistedShards[shard]) || c.phase != PhaseStopping || c.stop.state != awaitingReports
}

func (c *Coordinator) isOwnerInContact(owner nodeIncarnation) bool {
	m := c.membersByName[owner.name]
	return m != nil && m.nodeIncarnation == owner && m.isAlive()
}

// awaitsShardState reports whether the open stop needs the state of a shard of an earlier term. Debuggers show the predecessor's stop
// until this one replaces it, so it waits for no failed node whose threads and lines it knows: more nodes may fail during each recovery.
func (c *Coordinator) awaitsShardState() bool {
	for shard, owner := range c.unlistedShards {
		if c.isOwnerInContact(owner) || !c.backupLoggedShards[shard] {
			return true
		}
	}
	return false
}

// HandleBackupListing notes that the thread table has the threads of shard from another backup, and if isComplete, from all.
// hasAllLines means that the log also has every committed line of shard.
func (c *Coordinator) HandleBackupListing(shard ids.Shard, isComplete, hasAllLines bool, now time.Time) {
	c.backupListedShards[shard], c.backupLoggedShards[shard] = isComplete, isComplete && hasAllLines
	c.publishIfReady(now)
	c.reviseSilentShards()
}

// IsTakingOver reports whether the coordinator has yet to establish the state that its predecessor left.
func (c *Coordinator) IsTakingOver() bool {
	return c.phase == PhaseProbing || c.phase == PhaseStopping && c.stop.inherited
}

// ContinuesSavedStop reports whether the open stop is one that an earlier term has saved, and that no resume or step has ended.
func (c *Coordinator) ContinuesSavedStop() bool { return c.stop != nil && c.stop.continuesRecord }

// isInterrupted reports whether the node is in a stop or step that no resume is known to have ended.
func (c *Coordinator) isInterrupted(status *pb.GateStatus) bool {
	if status.Mode == pb.Mode_MODE_RUN {
		return status.HasStep && status.Epoch >= c.resumedEpoch
	}
	return status.Epoch > c.resumedEpoch
}

func (c *Coordinator) finishProbingIfAnswered(now time.Time) {
	if c.phase == PhaseProbing && !slices.ContainsFunc(c.members, func(m *member) bool { return m.unprobed && m.isAlive() }) {
		c.finishProbing(now)
	}
}

// finishProbing stops the build in this term if an epoch or step may be open, and otherwise lets it run.
// A node that has not answered stays as it is until it does.
func (c *Coordinator) finishProbing(now time.Time) {
	statuses, record, mayLackStop := c.takeover.statuses, c.config.State.Stop, c.takeover.mayLackStop()
	endedEpoch := c.resumedEpoch
	for _, status := range statuses {
		c.started = c.started || status.RunCount > 0
		if status.Mode == pb.Mode_MODE_RUN {
			c.resumedEpoch = max(c.resumedEpoch, status.Epoch)
		}
		if status.Mode != pb.Mode_MODE_STOP {
			endedEpoch = max(endedEpoch, status.Epoch)
		}
	}
	c.endedEpoch = c.resumedEpoch
	if record != nil && record.Epoch <= endedEpoch {
		c.consumeHits(record.PublishedHits)
		maps.Copy(c.shownHits, record.ShownHitIds)
		record = nil
	}
	c.clock, c.takeover = buildClock{baseNs: c.estimateInheritedClock(record, now)}, nil

	s := &stop{inherited: true, record: record, stepID: record.GetStepId(), pausedBy: c.heldBy}
	s.continuesRecord = record != nil && !slices.ContainsFunc(statuses, func(status *pb.GateStatus) bool { return status.EndedEpoch >= record.Epoch })
	interrupted := record != nil || c.heldBy != ""
	for _, status := range statuses {
		if c.isInterrupted(status) {
			// The predecessor may have shown the end of a step that it has not saved. The ids of steps rise.
			interrupted, s.stepID = true, max(s.stepID, status.StepId)
			s.stepCancelled = s.stepCancelled || status.HasStep && status.Epoch > record.GetEpoch()
		}
	}
	s.isPrecautionary = !interrupted && mayLackStop
	if (interrupted || s.isPrecautionary) && c.isDebugged() {
		c.openEpoch(s, now)
		return
	}
	c.runAll(now)
}

// estimateInheritedClock takes the saved reading if no node has gone beyond the open stop of record, which may be nil. Otherwise it takes
// the lower median of the nodes' clocks, which ignores those that stopped late. A node that has missed a resume or waits at a hit
// lags, and counts only if all do. The median is raised to computeClockLowerBound. Without any clock, it extrapolates the saved one.
func (c *Coordinator) estimateInheritedClock(record *pb.StopRecord, now time.Time) int64 {
	saved := buildClock{baseNs: c.config.State.ClockNs}
	if record != nil && !slices.ContainsFunc(c.takeover.statuses, func(status *pb.GateStatus) bool { return status.Epoch > record.Epoch }) {
		return saved.baseNs
	}
	var clocks, laggingClocks []int64
	for _, clock := range c.takeover.clocks {
		if status := clock.status; status.Mode == pb.Mode_MODE_RUN && !status.HasHits || status.Epoch > c.resumedEpoch {
			clocks = append(clocks, clock.readNs(now))
		} else {
			laggingClocks = append(laggingClocks, clock.readNs(now))
		}
	}
	if len(clocks) > 0 {
		slices.Sort(clocks)
		return max(saved.baseNs, clocks[(len(clocks)-1)/2], c.computeClockLowerBound(now))
	}
	if len(laggingClocks) > 0 {
		return max(saved.baseNs, slices.Max(laggingClocks))
	}
	if c.config.State.ClockUnixNs != 0 {
		saved.startTime = time.Unix(0, c.config.State.ClockUnixNs)
	}
	return saved.readNs(now)
}

// computeClockLowerBound returns a reading that the build clock has reached, or 0. It uses the nodes that know the latest epoch:
// they have missed no stop, so their clocks can lag, after a late resume, but cannot lead.
func (c *Coordinator) computeClockLowerBound(now time.Time) int64 {
	latestEpoch := c.resumedEpoch
	for _, status := range c.takeover.statuses {
		latestEpoch = max(latestEpoch, status.Epoch)
	}
	var readings []int64
	for _, clock := range c.takeover.clocks {
		if clock.status.Epoch == latestEpoch {
			readings = append(readings, clock.readNs(now))
		}
	}
	switch {
	case len(readings) == 0:
		return 0
	case latestEpoch > c.resumedEpoch:
		// Each node in an open stop has at least the reading of that stop's directive.
		return slices.Min(readings)
	}
	return slices.Max(readings)
}

// ExportState returns a function that computes the present state for a successor. The function
// hashes the snapshot, and may run concurrently with later events.
func (c *Coordinator) ExportState() func() *pb.EpochState {
	state := &pb.EpochState{Started: c.started, HeldBy: c.heldBy, ResumedEpoch: c.resumedEpoch, ClockNs: c.clock.baseNs, ShownHitIds: maps.Clone(c.shownHits)}
	state.OmittedHits = c.omittedHits.listHits()
	if !c.clock.startTime.IsZero() {
		state.ClockUnixNs = c.clock.startTime.UnixNano()
	}
	for _, m := range c.members {
		if hitID := c.consumedHits[m.nodeIncarnation]; hitID != 0 {
			state.ConsumedHits = append(state.ConsumedHits, &pb.HitCursor{Node: m.name, Incarnation: m.incarnation, HitId: hitID})
		}
	}
	switch c.phase {
	case PhaseProbing:
		state.Stop, state.ClockNs, state.ClockUnixNs = c.config.State.Stop, c.config.State.ClockNs, c.config.State.ClockUnixNs
	case PhaseStopping:
		state.Stop = c.stop.record
	case PhaseStopped:
		r, stepID := c.stop.revision, c.stop.stepID
		r.ListThreads() // The result may run concurrently with later events.
		return func() *pb.EpochState {
			state.Stop = &pb.StopRecord{
				Epoch: r.Snapshot.Epoch, Revision: r.Snapshot.Revision, Digest: r.computeDigest(), PublishedHits: r.hitCursors,
				StepId: stepID, StepCancelled: r.Snapshot.StepCancelled, PausedBy: r.Snapshot.PausedBy,
				ClockNs: r.Snapshot.ClockNs, Timing: r.Snapshot.Timing, ShownHitIds: collectFirstHitIDs(r.Snapshot.Hits),
				EndedThreadHit: copyEndedThreadHit(r.Snapshot.Hits),
			}
			return state
		}
	default:
	}
	return func() *pb.EpochState { return state }
}

// restoreRevision gives r the epoch and revision of record, if no node has run since and r shows the same.
func restoreRevision(r *revision, record *pb.StopRecord) {
	if !bytes.Equal(r.computeDigest(), record.Digest) {
		return
	}
	restored := r.Snapshot
	restored.Epoch, restored.Revision, restored.PausedBy = record.Epoch, record.Revision, record.PausedBy
	restored.ClockNs, restored.Timing, restored.StepCancelled = record.ClockNs, record.Timing, record.StepCancelled
}

func (r *revision) computeDigest() []byte {
	hash := sha256.New()
	shown := r.ListThreads().Snapshot
	content := &pb.Snapshot{
		Complete: shown.Complete, Threads: shown.Threads, Stacks: shown.Stacks, Hits: shown.Hits,
		InFlightCount: shown.InFlightCount, CutViolations: shown.CutViolations,
	}
	// Without maps the encoding is deterministic, and it cannot fail.
	encoded, _ := content.MarshalVT()
	hash.Write(encoded)
	for index, node := range r.nodes {
		hash.Write(fmt.Appendf(nil, "%q %d %d", node.name, node.incarnation, shown.Nodes[index].State))
		if node.state == stateStopped {
			hash.Write(fmt.Appendf(nil, " %d", node.report.RunCount))
		}
	}
	return hash.Sum(nil)
}

// computeRunDigest lets a client recognize a stop that it was sent before Raft held its record. It is
// on the path to the summary, so it covers no threads.
func (r *revision) computeRunDigest() []byte {
	const typicalEntrySize = 32
	encoded := make([]byte, 0, typicalEntrySize*len(r.nodes))
	for _, node := range r.nodes {
		if node.state == stateStopped {
			encoded = append(append(encoded, node.name...), 0)
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, node.incarnation), node.report.RunCount)
		}
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}
