package node

import (
	"slices"
	"time"

	"allstop/internal/node/executor"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

const (
	// slotStatusDelay merges the changes of a burst, such as one command's end and the next one's start.
	slotStatusDelay = 2 * time.Millisecond
	// maxMovableHistorySize keeps a move cheaper than the wait that it saves.
	maxMovableHistorySize = 256 << 10
)

// balancer is the node's part in moving threads that wait for a CPU slot to idle nodes. A thread is
// placed at its spawn, when the duration of its commands is unknown.
type balancer struct {
	// waiting lists, by ascending rank, the threads that could move when they began their command.
	waiting []waitingThread
	timer   *time.Timer
	armed   bool
	// sent is the last status that the coordinator received.
	sent *pb.SlotStatus
}

type waitingThread struct {
	thread *thread
	job    *executor.Job
}

// isPinning reports whether request ties a thread to its node. A thread that has seen its node's name
// stays, and so does one that exchanges messages: its variables would lag behind them during its replay.
func isPinning(request *pb.Request) bool {
	return request.GetGetNode() || request.GetSend() != nil || request.GetReceive() != nil
}

func (b *build) addWaitingThread(t *thread) {
	if t.host.shard.CanMoveAfterLogSave(t.image) && !t.pinned && shard.GetHistorySize(t.image) <= maxMovableHistorySize {
		index, _ := slices.BinarySearchFunc(b.balancer.waiting, t.job,
			func(waiting waitingThread, job *executor.Job) int { return executor.CompareJobs(waiting.job, job) })
		b.balancer.waiting = slices.Insert(b.balancer.waiting, index, waitingThread{thread: t, job: t.job})
	}
}

func (w waitingThread) isStale() bool {
	t := w.thread
	return t.job != w.job || w.job.GetCommand() != nil || t.isInterrupted() || t.build.gate.stepper == t
}

func (b *build) noteSlotChange() {
	if !b.balancer.armed {
		b.balancer.armed = true
		b.balancer.timer.Reset(slotStatusDelay)
	}
}

func (b *build) sendSlotStatus() {
	balancer := &b.balancer
	balancer.armed = false
	balancer.waiting = slices.DeleteFunc(balancer.waiting, waitingThread.isStale)
	freeCount := b.node.runner.GetFreeSlots()
	status := &pb.SlotStatus{FreeSlots: uint32(max(freeCount-b.executor.CountStagingJobs(), 0)), MovableCounts: map[uint32]uint32{}}
	if freeCount == 0 {
		for _, waiting := range balancer.waiting {
			if t := waiting.thread; t.host.shard.CanMove(t.image) {
				status.MovableCounts[t.host.id]++
			}
		}
	}
	// The coordinator counts down from each status, so only one that offers nothing need not be repeated.
	if status.SizeVT() > 0 || !status.EqualVT(balancer.sent) {
		balancer.sent = status
		b.sendFrame(&pb.NodeFrame{Kind: &pb.NodeFrame_SlotStatus{SlotStatus: status}})
	}
}

func (b *build) applyMove(order *pb.MoveOrder) {
	defer b.noteSlotChange()
	for _, waiting := range b.balancer.waiting {
		if t := waiting.thread; t.host.id == order.FromShard && !waiting.isStale() && t.mayRun() && t.host.shard.CanMove(t.image) {
			t.move = order
			t.wakeIfRunnable()
			return
		}
	}
}

// moveToShard hands the thread to another shard, where it replays its history and calls run_command again.
func (t *thread) moveToShard() {
	t.close()
	// The thread has passed the breakpoints before its command once already.
	t.host.shard.RecordTrap(t.getID())
	t.host.shard.MoveThread(t.getID(), t.move.ToShard)
}
