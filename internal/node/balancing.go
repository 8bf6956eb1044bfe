package node

import (
	"slices"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/node/executor"
)

const (
	// slotStatusDelay merges the changes of a burst, such as one command's end and the next one's start.
	slotStatusDelay = 2 * time.Millisecond
	// maxMovableHistorySize keeps a move cheaper than the wait that it saves.
	maxMovableHistorySize = 256 << 10
)

// balancer is the node's part in moving threads that wait for a CPU slot to idle nodes. Moves are needed because
// a thread is placed at its spawn, when the duration of its commands is unknown. The build's lock guards it.
type balancer struct {
	link     *coordinatorLink
	commands *command.Group
	node     *node
	// isRunning is false during a stop, in which the slots of the build's frozen commands seem free.
	isRunning func() bool
	reserved  reservedSlots

	// waiting lists the threads that could move when they began their command, in the order of their jobs.
	waiting        []waitingThread
	scheduleStatus func()
	// answers are for the next status.
	answers []*pb.MoveOrder
	// isKnownBusy is set if the last status sent to the coordinator had neither a free slot nor a movable thread.
	isKnownBusy bool
}

type waitingThread struct {
	thread *thread
	job    *executor.Job
}

func newBalancer(link *coordinatorLink, commands *command.Group, n *node, isRunning func() bool, lock *buildLock) *balancer {
	b := &balancer{link: link, commands: commands, node: n, isRunning: isRunning}
	b.scheduleStatus = lock.newDelayedCall(slotStatusDelay, b.sendStatus)
	return b
}

// isPinning reports whether request ties a thread to its node. A thread that has seen its node's name
// stays, and so does one that exchanges messages: its variables would lag behind them during its replay.
func isPinning(request *pb.Request) bool {
	return request.GetGetNode() || request.GetSend() != nil || request.GetReceive() != nil
}

// addThread offers a thread that has just enqueued a job for a move.
func (b *balancer) addThread(t *thread) {
	if t.isMovable() {
		added := waitingThread{thread: t, job: t.job}
		index, _ := slices.BinarySearchFunc(b.waiting, added, func(a, b waitingThread) int { return executor.CompareJobs(a.job, b.job) })
		b.waiting = slices.Insert(b.waiting, index, added)
	}
}

func (w waitingThread) isStale() bool {
	t := w.thread
	return t.job != w.job || w.job.GetCommand() != nil || t.isInterrupted() || t.build.stepper == t
}

// shouldMove reports whether the thread can move, and has a reason to: isNodeFull, or the handover of its shard.
func (w waitingThread) shouldMove(isNodeFull bool) bool {
	t := w.thread
	return (isNodeFull || t.host.handover != nil) && t.host.shard.CanMove(t.image)
}

func (b *balancer) resendStatus() {
	b.isKnownBusy = false
	b.scheduleStatus()
}

func (b *balancer) sendStatus() {
	b.waiting = slices.DeleteFunc(b.waiting, waitingThread.isStale)
	status := &pb.SlotStatus{FreeSlots: b.node.countFreeSlots(), MovableCounts: map[uint32]uint32{}, Answers: b.answers}
	b.answers = nil
	// No status follows a resume, at which the frozen commands take their slots back.
	isFull := !b.isRunning() || b.commands.GetAvailableSlots() == 0
	for _, waiting := range b.waiting {
		if waiting.shouldMove(isFull) {
			status.MovableCounts[uint32(waiting.thread.host.id)]++
			status.MaxPriority = max(status.MaxPriority, waiting.job.Request.View.GetPriority())
		}
	}
	// The coordinator subtracts each move from the last status, so an unchanged status must be sent again unless it is empty.
	hasNoSlot := status.FreeSlots.Count == 0 && (status.FreeSlots.YieldableCount == 0 || b.commands.GetSlotUse().IsLowPriority)
	if isBusy := hasNoSlot && len(status.MovableCounts) == 0; !isBusy || !b.isKnownBusy || len(status.Answers) > 0 {
		b.isKnownBusy = isBusy
		b.link.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_SlotStatus{SlotStatus: status}})
	}
}

// applyOrder carries out one step of a move.
func (b *balancer) applyOrder(order *pb.MoveOrder) {
	defer b.scheduleStatus()
	answer := &pb.MoveOrder{FromShard: order.FromShard, ToShard: order.ToShard}
	switch order.Step {
	case pb.MoveStep_MOVE_STEP_RESERVE:
		if answer.Step = pb.MoveStep_MOVE_STEP_REFUSE; b.isRunning() && b.reserveSlot() {
			answer.Step = pb.MoveStep_MOVE_STEP_MOVE
		}
	case pb.MoveStep_MOVE_STEP_MOVE:
		if b.moveThread(order) {
			return
		}
		answer.Step = pb.MoveStep_MOVE_STEP_RELEASE
	case pb.MoveStep_MOVE_STEP_RELEASE:
		b.reserved.removeReservation(true)
		return
	default:
		return
	}
	b.answers = append(b.answers, answer)
}

// reserveSlot counts the slots after it has added its reservation, so that two builds cannot both get the last one.
func (b *balancer) reserveSlot() bool {
	b.reserved.addReservation()
	freeCount, availableCount := b.node.countUnclaimedSlots()
	if freeCount < 0 && (availableCount < 0 || b.commands.GetSlotUse().IsLowPriority) {
		b.reserved.removeReservation(true)
		return false
	}
	return true
}

// handleArrival follows the first job of a thread that has moved to this node, which now counts in place of its reservation.
func (b *balancer) handleArrival() { b.reserved.removeReservation(false) }

// moveThread returns false if no thread can move now.
func (b *balancer) moveThread(order *pb.MoveOrder) bool {
	// The order may result from a status during a stop, which also counts the threads that get a slot here at the resume.
	isFull := b.commands.GetAvailableSlots() == 0
	for _, waiting := range b.waiting {
		if t := waiting.thread; t.host.id == ids.Shard(order.FromShard) && !waiting.isStale() && t.mayRun() && waiting.shouldMove(isFull) {
			t.move = order
			t.wakeIfRunnable()
			return true
		}
	}
	return false
}
