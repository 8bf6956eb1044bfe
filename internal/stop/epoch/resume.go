package epoch

import (
	"errors"
	"fmt"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// step is a step in progress.
type step struct {
	request   *pb.Step
	shard     ids.Shard
	ownership shardOwnership
	// runner is the owner of shard, or the client agent for a native thread there.
	runner nodeIncarnation
	// sequence precedes those of all directives that this term has sent during the step.
	sequence uint64
	// blocked is set once the whole build runs for the step.
	blocked bool
}

// ExpireStop resumes the build if it is still stopped in Effects.ExpiredEpoch.
func (c *Coordinator) ExpireStop(epoch ids.Epoch, now time.Time) {
	if c.IsStopped() && c.stop.epoch == epoch {
		c.emitNotice("The build resumed because it was stopped for the pool's limit of %v.", c.config.MaxStopDuration)
		c.ResumeBuild(now)
	}
}

// HasResumed reports whether the whole build is known to have run after epoch.
func (c *Coordinator) HasResumed(epoch ids.Epoch) bool { return epoch <= c.resumedEpoch }

// IsRenumbered reports whether the published stop is an earlier term's epoch under a new number,
// because this coordinator could not prove that nothing ran. A stop with new hits is another stop.
func (c *Coordinator) IsRenumbered(epoch ids.Epoch) bool {
	if c.phase != PhaseStopped || !c.stop.inherited || epoch <= c.config.State.ResumedEpoch || epoch > c.config.EpochLimit {
		return false
	}
	if record := c.stop.record; record != nil {
		return record.Epoch == epoch
	}
	return c.config.State.HeldBy != "" && !c.stop.stepCancelled && len(c.stop.revision.Snapshot.Hits) == 0
}

// StepThread ends the published epoch, as ResumeBuild does, for one thread. Only its node gets a directive;
// the next epoch reuses the reports of all others. native is as in pb.Step.
func (c *Coordinator) StepThread(thread ids.Thread, kind pb.StepKind, native *pb.NativeHit, now time.Time) error {
	if err := c.CheckEpoch(0); err != nil {
		return err
	}
	r := c.stop.revision
	if r.FindThread(thread).GetState() != stateStopped {
		return fmt.Errorf("thread %d is not stopped in epoch %d", thread, r.Snapshot.Epoch)
	}
	shard, found := r.FindReportingShard(thread)
	if !found || !c.started {
		return fmt.Errorf("thread %d has not started: set a breakpoint in its function and continue", thread)
	}
	c.endEpoch()
	c.sequence++
	id := uint64(c.config.Term)<<40 | c.sequence
	request := &pb.Step{Id: id, Thread: uint32(thread), Kind: kind, Native: native}
	c.phase, c.step = PhaseStepping, &step{request: request, shard: shard, ownership: r.ownerships[shard], sequence: c.sequence}
	if c.step.runner = c.step.ownership.owner; native != nil && r.nodes[r.FindThread(thread).Node].name == ids.ClientNode {
		c.step.runner = nodeIncarnation{name: ids.ClientNode}
	}
	c.directChangedMembers(now)
	return nil
}

// HandleStepBlocked resumes the whole build and keeps the step.
func (c *Coordinator) HandleStepBlocked(blocked *pb.StepBlocked, now time.Time) {
	if c.phase == PhaseStepping && blocked.StepId == c.step.request.Id {
		request := c.step.request
		c.step.blocked, c.step.request = true, &pb.Step{Id: request.Id, Thread: request.Thread, Kind: request.Kind, Origin: blocked.Origin, Native: request.Native}
		c.clearUnprobed()
		c.runAll(now)
	}
}

// CheckEpoch fails unless epoch is the published one, or is 0 and one is published.
func (c *Coordinator) CheckEpoch(epoch ids.Epoch) error {
	if c.phase != PhaseStopped {
		return errors.New("the build is not stopped")
	}
	if open := c.stop.revision.Snapshot.Epoch; epoch != 0 && epoch != open {
		return fmt.Errorf("epoch %d is not open: the build is stopped in epoch %d", epoch, open)
	}
	return nil
}

func (c *Coordinator) isStepReachable() bool {
	owner, runner := c.findOwner(c.step.shard), c.membersByName[c.step.runner.name]
	return owner != nil && owner.isAlive() && runner != nil && runner.isAlive() && c.shards[c.step.shard].shardOwnership == c.step.ownership
}

// ResumeBuild ends any stop and any hold, and cancels any step.
func (c *Coordinator) ResumeBuild(now time.Time) {
	if c.phase == PhaseStopped {
		c.endEpoch()
	}
	c.stop, c.step, c.heldBy = nil, nil, ""
	c.clearUnprobed()
	c.runAll(now)
}

// endEpoch consumes the published hits.
func (c *Coordinator) endEpoch() {
	s := c.stop
	c.consumeHits(s.revision.hitCursors)
	c.recordShownHits(s.revision.Snapshot.Hits)
	c.recordOmittedHits(s)
	c.stop, c.endedEpoch = nil, s.epoch
	c.effects.Events = append(c.effects.Events, &pb.DebugEvent{Kind: &pb.DebugEvent_Running{Running: s.revision.Snapshot.Epoch}})
}

func (c *Coordinator) runAll(now time.Time) {
	c.phase, c.resumedEpoch = PhaseRunning, c.endedEpoch
	if c.started {
		c.clock.startAt(now)
	}
	c.directMembers(c.members, now)
}

// clearUnprobed notes that a user has ended whatever stop an earlier term published.
func (c *Coordinator) clearUnprobed() {
	for _, m := range c.members {
		m.unprobed = false
	}
}
