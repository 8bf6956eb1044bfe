package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/control/eventloop"
)

// An ending build recovers no shard. If the owner of one is late with its last state, the coordinator asks the owner
// and the backups of its event log for the unsaved lines alone. If those answers may be incomplete, the log says so.

// lineRecoveryTimeout bounds the wait for nodes that are not dead.
const lineRecoveryTimeout = 30 * time.Second

// lineAnswers holds the source of each node's answer for one shard.
type lineAnswers map[ids.Node]pb.LastLinesSource

// recoverLastLines adds to the log the lines of awaitedShards, or a notice for each shard that may have more.
func (c *Coordinator) recoverLastLines() {
	c.loop.RunEvent(func() {
		for id := range c.awaitedShards {
			c.lineAnswers[id] = lineAnswers{}
			c.requestLastLines(id, listLineHolders(c.shards[id])...)
		}
	})
	ctx, cancel := context.WithTimeout(c.done, lineRecoveryTimeout)
	defer cancel()
	var nodes nodeIndex
	isSettled := func() bool {
		for id := range c.awaitedShards {
			if _, isPending := c.checkLineAnswers(id, nodes); isPending {
				return false
			}
		}
		return true
	}
	for ctx.Err() == nil {
		nodes = newNodeIndex(c.pool.ListNodes())
		if c.loop.WaitUntil(ctx, eventloop.Condition{IsMet: isSettled, Timeout: silenceCheckInterval}) == nil {
			break
		}
	}
	c.loop.RunEvent(func() {
		for _, id := range slices.Sorted(maps.Keys(c.awaitedShards)) {
			if isComplete, _ := c.checkLineAnswers(id, nodes); !isComplete {
				owner := c.shards[id].Active.Owner.Name
				notice := c.log.newNotice(uint32(id), owner, fmt.Sprintf("the last lines of the threads on %s may be missing: neither it nor enough backups of its event log have answered", owner))
				c.appendLines(c.debug.AdmitLines([]*pb.LogLine{notice}))
			}
		}
		c.log.isClosed = true
	})
}

// listLineHolders returns the nodes that may have the state or the event log of a shard.
func listLineHolders(record *pb.Shard) (names []ids.Node) {
	for _, peer := range append([]*pb.Peer{record.Active.Owner, record.Current.GetOwner()}, record.Active.Backups...) {
		if peer != nil && !slices.Contains(names, peer.Name) {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (c *Coordinator) requestLastLines(id ids.Shard, nodes ...ids.Node) {
	c.sendFrame(&pb.ControllerFrame{Kind: &pb.ControllerFrame_LastLinesRequest{LastLinesRequest: &pb.LastLinesRequest{Shard: c.shards[id]}}}, nodes...)
}

// repeatLastLinesRequests must follow the start of a session with node.
func (c *Coordinator) repeatLastLinesRequests(node ids.Node) {
	for id, answers := range c.lineAnswers {
		if _, hasAnswered := answers[node]; !hasAnswered && slices.Contains(listLineHolders(c.shards[id]), node) {
			c.requestLastLines(id, node)
		}
	}
}

func (c *Coordinator) applyLastLines(node ids.Node, answer *pb.LastLines) {
	if answers := c.lineAnswers[ids.Shard(answer.Shard)]; answers != nil {
		answers[node] = answer.Source
		if lines := answer.Lines; len(lines) > 0 {
			c.appendLines(c.debug.AdmitLines(c.log.receiveUnsavedLines(answer.Shard, node, lines[0].Sequence-1, lines)))
		}
	}
}

// checkLineAnswers reports whether the log has all committed lines of shard id, and whether a further answer is worth a wait.
func (c *Coordinator) checkLineAnswers(id ids.Shard, nodes nodeIndex) (isComplete, isPending bool) {
	answers, active := c.lineAnswers[id], c.shards[id].Active
	if slices.Contains(slices.Collect(maps.Values(answers)), pb.LastLinesSource_LAST_LINES_SOURCE_OWNER) {
		return true, false
	}
	mayAnswer := func(peer *pb.Peer) bool {
		_, hasAnswered := answers[peer.Name]
		return !hasAnswered && !nodes.isDead(peer)
	}
	isComplete = hasReadQuorum(active, func(backup *pb.Peer) bool {
		return answers[backup.Name] != pb.LastLinesSource_LAST_LINES_SOURCE_BACKUP
	})
	// An owner that is in contact also has the lines that have yet to reach a backup.
	waitsForOwner := mayAnswer(active.Owner) && (!isComplete || !nodes.isSilent(active.Owner))
	return isComplete, waitsForOwner || !isComplete && slices.ContainsFunc(active.Backups, mayAnswer)
}
