package coordinator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
)

const (
	// lastLinesTimeout is the time that the owners have to send the last state of a build that has not succeeded; see last_lines.go.
	lastLinesTimeout = 2 * time.Second
	// failedLogTimeout bounds the wait for nodes to store the last log lines of a build that has
	// not succeeded, which may be for lack of nodes.
	failedLogTimeout = 8 * time.Second
	// EndTimeout bounds the wait for nodes to confirm that the build's commands are dead.
	EndTimeout = 3 * time.Second
	// silenceCheckInterval is how often waitForOwners drops the nodes that have fallen silent.
	silenceCheckInterval = 250 * time.Millisecond
)

// checkTermination ends the build if main has failed, if all threads have ended, or if the
// remaining ones are permanently blocked after an uncollected failure. A build that is
// blocked without a failure stays, so that a debugger can show why.
func (c *Coordinator) checkTermination(isStopped bool) {
	if c.debug.HasHeldLines() {
		return // The end would add these lines to the log, which must not change during a stop.
	}
	main := c.termination.mainResult
	// With keep_going, the failure of main waits like an uncollected one.
	if main.GetError() != "" && (!c.record.Options.GetKeepGoing() || c.termination.isQuiescent() && (!isStopped || c.termination.countBlockedThreads() == 0)) {
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: main.Error})
	}
	if !c.termination.isQuiescent() {
		return
	}
	blockedCount, failures := c.termination.countBlockedThreads(), c.termination.failures.listUncollectedFailures()
	switch {
	case blockedCount > 0 && (isStopped || len(failures) == 0):
	case len(failures) > 0:
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: describeFailures(failures, c.termination.failures.results)})
	default:
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_SUCCEEDED, Result: main.GetValue()})
	}
}

// decideEnd sets pendingEnd, unless that is set already.
func (c *Coordinator) decideEnd(pendingEnd *pb.BuildEnd) {
	if c.pendingEnd == nil {
		c.pendingEnd = pendingEnd
		c.stopRunning()
	}
}

// needsCut must follow decideEnd.
func (c *Coordinator) needsCut() bool {
	return c.pendingEnd.State != pb.BuildState_BUILD_STATE_SUCCEEDED || c.termination.hasCrashedThreads
}

// completeEnd adds to pendingEnd what needs the state of every shard. A successor can decide the end from the first
// shard that it hears of, so this follows the answers to requestLastState.
func (c *Coordinator) completeEnd() {
	if c.pendingEnd.State == pb.BuildState_BUILD_STATE_FAILED {
		otherFailures := describeOtherFailures(c.pendingEnd.Error, c.termination.failures.results)
		c.pendingEnd.Error += otherFailures
		c.pendingEnd.OtherFailuresSize = uint32(len(otherFailures))
	}
	if len(c.awaitedShards) > 0 {
		c.trace.AddTruncation()
	}
	liveCount, endedCount := c.threads.CountThreads()
	c.pendingEnd.ThreadCount = uint64(liveCount + endedCount)
	c.pendingEnd.DroppedMessageCount = c.termination.countDroppedMessages()
}

func (c *Coordinator) failBuild(reason string) {
	c.loop.RunEvent(func() { c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_FAILED, Error: reason}) })
}

// finishBuild records pendingEnd in Raft before the nodes drop their state, since a successor would
// otherwise find a build with neither an end nor shards.
func (c *Coordinator) finishBuild() {
	requestTime := time.Now()
	c.loop.RunEvent(c.requestLastState)
	c.waitForOwners(lastLinesTimeout, func(record *pb.Shard, _ *member) bool { return !c.awaitedShards[ids.Shard(record.Id)] })
	recoveryStartTime := time.Now()
	c.recoverLastLines()
	// The cut keeps its own time.
	requestTime = requestTime.Add(time.Since(recoveryStartTime))
	logContext, abandonLog := context.WithCancel(c.done)
	defer abandonLog()
	var pendingEnd *pb.BuildEnd
	var needsCut bool
	c.loop.RunEvent(func() {
		c.completeEnd()
		pendingEnd, c.abandonLog, needsCut = c.pendingEnd.CloneVT(), abandonLog, c.needsCut()
	})

	if pendingEnd.State == pb.BuildState_BUILD_STATE_CANCELLED && !slices.ContainsFunc(c.pool.ListNodes(), mayStoreArtifacts) {
		abandonLog()
	}

	var writers sync.WaitGroup
	var update *pb.BuildUpdate
	writers.Go(func() { update = c.writeLastTraceSegment(logContext, pendingEnd) })
	if needsCut {
		writers.Go(func() { pendingEnd.FailureCut = c.writeFailureCut(logContext, requestTime) })
	}
	if pendingEnd.State != pb.BuildState_BUILD_STATE_SUCCEEDED {
		defer time.AfterFunc(failedLogTimeout, abandonLog).Stop()
	}
	if err := c.saveAllLines(logContext); err != nil {
		slog.Warn("the last log lines of a build stay in its record, because no node has stored them", "build", c.record.Id, "error", err)
		c.saveTailInRecord()
	}
	if writers.Wait(); pendingEnd.State == pb.BuildState_BUILD_STATE_CANCELLED && c.client != nil {
		c.waitForClientEnd()
	}

	pendingEnd.EndTimeUnixMs = time.Now().UnixMilli()
	var err error
	if update.End, err = c.store.storeOutcome(logContext, pendingEnd); err != nil {
		slog.Warn("the outcome of a build stays in its record, because no node has stored it", "build", c.record.Id, "error", err)
		update.End = pendingEnd
	}
	if pendingEnd.State == pb.BuildState_BUILD_STATE_FAILED && c.client != nil {
		// The client cannot repeat a failure as it does a cancellation, so it may end only once no successor can continue the build.
		storedEnd := update.End
		if update.End, update.DecidedEnd = nil, storedEnd; c.updateBuild(c.done, update) != nil {
			return
		}
		c.waitForClientEnd()
		update = &pb.BuildUpdate{End: storedEnd}
	}
	c.recordEnd(update, pendingEnd)
}

// finishDecidedBuild replaces finishBuild if an earlier term has recorded c.record.DecidedEnd, and so has saved the log and the cut.
func (c *Coordinator) finishDecidedBuild() {
	c.loop.RunEvent(c.debug.EndBuild)
	c.waitForClientEnd()
	ctx, cancel := context.WithTimeout(c.done, failedLogTimeout)
	defer cancel()
	end, err := c.store.loadOutcome(ctx, c.record.DecidedEnd)
	if err != nil {
		slog.Warn("the error of a build is reported in part, because no node has its stored outcome", "build", c.record.Id, "error", err)
		end = c.record.DecidedEnd
	}
	c.recordEnd(&pb.BuildUpdate{End: c.record.DecidedEnd}, end)
}

// recordEnd writes update, whose End is the stored form of pendingEnd, and then ends the members and informs the watchers.
func (c *Coordinator) recordEnd(update *pb.BuildUpdate, pendingEnd *pb.BuildEnd) {
	if err := c.updateBuild(c.done, update); err != nil {
		return
	}
	getEndedBuildCounter(pendingEnd.State).Inc()
	slog.Info("build ended", "build", c.record.Id, "state", pendingEnd.State.String(), "thread_count", pendingEnd.ThreadCount)
	// If this coordinator has lost its quorum, its watchers reconnect to another controller, which waits for the nodes itself.
	if c.endMembers(); c.done.Err() != nil {
		return
	}
	c.loop.RunEvent(func() {
		c.end = pendingEnd
		c.progressVersion++
		c.debug.FinishSessions(c.describeStatus())
	})
}

func mayStoreArtifacts(node *pb.NodeStatus) bool {
	return node.Health != pb.NodeHealth_NODE_HEALTH_DEAD
}

// requestLastState asks the nodes for the log lines and spans that are still on their way, and for their parts of a failure cut.
// A build that succeeds has no such lines, since each shard's passive state follows them.
func (c *Coordinator) requestLastState() {
	c.debug.EndBuild()
	nodes := slices.Sorted(maps.Keys(c.members))
	if c.needsCut() {
		c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_TakeCut{TakeCut: true}}, append(nodes, ids.ClientNode)...)
	}
	if c.pendingEnd.State == pb.BuildState_BUILD_STATE_SUCCEEDED {
		return
	}
	// A node answers an assignment that has the program with the whole state of its shards, unless it is still recovering them.
	c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_Assignment{Assignment: &pb.Assignment{Program: c.record.Program}}}, nodes...)
	for _, record := range c.shards {
		if record.Active != nil {
			c.awaitedShards[ids.Shard(record.Id)] = record.Current.GetGeneration() == record.Active.Generation
		}
	}
}

// waitForOwners returns once every shard satisfies hasAnswered or has a silent owner, or after timeout.
func (c *Coordinator) waitForOwners(timeout time.Duration, hasAnswered func(record *pb.Shard, owner *member) bool) {
	ctx, cancel := context.WithTimeout(c.done, timeout)
	defer cancel()
	for index := 0; ctx.Err() == nil; {
		nodes := newNodeIndex(c.pool.ListNodes())
		haveAllAnswered := func() bool {
			for ; index < len(c.shards); index++ {
				if owner := c.shards[index].Current.GetOwner(); !nodes.isSilent(owner) && !hasAnswered(c.shards[index], c.members[owner.Name]) {
					return false
				}
			}
			return true
		}
		if c.loop.WaitUntil(ctx, eventloop.Condition{IsMet: haveAllAnswered, Timeout: silenceCheckInterval}) == nil {
			return
		}
	}
}

// endMembers has the nodes kill the build's commands. A node that is out of contact does so when
// it sees the end in its pool view.
func (c *Coordinator) endMembers() {
	nodes := newNodeIndex(c.pool.ListNodes())
	var pending []*member
	c.loop.RunEvent(func() {
		pending = c.endClient()
		for name, m := range c.members {
			c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_End{End: true}}, name)
			if nodes.byName[name].GetHealth() == pb.NodeHealth_NODE_HEALTH_ALIVE {
				pending = append(pending, m)
			}
		}
	})
	// describeSurvivors names the nodes that have not confirmed by the timeout.
	err := c.loop.WaitUntil(c.done, eventloop.Condition{Timeout: EndTimeout, IsMet: func() bool {
		for len(pending) > 0 && pending[0].ended {
			pending = pending[1:]
		}
		return len(pending) == 0
	}})
	if err == nil {
		c.handleConfirmedEnd()
	}
}

// KillBuild cancels the build with the error reason, and returns once it has ended and its commands are dead.
func (c *Coordinator) KillBuild(ctx context.Context, reason string) (*pb.BuildStatus, error) {
	c.loop.RunEvent(func() {
		c.decideEnd(&pb.BuildEnd{State: pb.BuildState_BUILD_STATE_CANCELLED, Error: reason})
		if c.abandonLog != nil {
			time.AfterFunc(failedLogTimeout, c.abandonLog)
		}
	})
	err := c.loop.WaitUntil(ctx, eventloop.Condition{IsMet: func() bool { return c.end != nil }})
	var status *pb.BuildStatus
	c.loop.RunEvent(func() {
		// The loop stops when the build has ended, so err does not imply that it has not.
		if c.end != nil {
			status, err = c.describeStatus(), nil
			status.WaitingReason = c.describeSurvivors()
		}
	})
	return status, err
}

// describeSurvivors has a line for each reason to think that a command of the ended build still has a process.
func (c *Coordinator) describeSurvivors() string {
	var lines []string
	unconfirmedNodes := maps.Clone(c.fencedNodes)
	for name, m := range c.iterateMembersAndClient {
		if !m.ended {
			unconfirmedNodes[name] = true
		}
		for _, survivor := range m.survivors {
			lines = append(lines, "on "+string(name)+", "+survivor)
		}
	}
	for name := range unconfirmedNodes {
		lines = append(lines, string(name)+" has not confirmed that the build's commands are dead")
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
