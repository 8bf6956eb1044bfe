package node

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// stagingTimeout bounds how long a command takes part in the staging order, so that inputs that are
// slow or lost hold up no other command.
const stagingTimeout = 50 * time.Millisecond

// stagingQueue lets as many commands as the node has CPU slots fetch their inputs at once, by
// ascending rank. A burst of commands would otherwise share the network, become ready late and in random
// order, and defeat a program that spawns its longest commands first. The build's lock guards it.
type stagingQueue struct {
	lastRank    uint64
	waiting     []*stagingRequest
	activeCount int
	// arrivingCount is the number of threads between noteArrival and endArrival.
	arrivingCount int
}

type stagingRequest struct {
	// rank is unique among the requests of a queue.
	rank uint64
	// admitted closes when the command may fetch its inputs.
	admitted chan struct{}
	timer    *time.Timer
	hasLeft  bool
}

// getFirstRank returns the rank of the thread's first command. It follows the order of spawns on all
// nodes, and so stays valid when the thread moves.
func (t *thread) getFirstRank() uint64 { return uint64(t.getID()) << 32 }

// issueRank ranks any but the first command of t after all that the node knows of, so that a thread
// overtakes others only once.
func (t *thread) issueRank() uint64 {
	if !t.hasRunCommand {
		t.hasRunCommand = true
		return t.getFirstRank()
	}
	t.build.staging.lastRank++
	return t.build.staging.lastRank
}

// noteArrival holds back admissions until t has had its first turn, in which it may begin a command
// of a lower rank. The goroutines of threads that arrive together start in no particular order.
func (t *thread) noteArrival() {
	q := &t.build.staging
	q.lastRank = max(q.lastRank, t.getFirstRank())
	t.isArriving = true
	q.arrivingCount++
}

func (t *thread) endArrival() {
	if t.isArriving {
		t.isArriving = false
		t.build.staging.arrivingCount--
		t.build.admitStagingRequests()
	}
}

// getLength returns the number of commands that are about to ask for CPU slots.
func (q *stagingQueue) getLength() int { return len(q.waiting) + q.activeCount }

func (b *build) enterStaging(rank uint64) *stagingRequest {
	q, request := &b.staging, &stagingRequest{rank: rank, admitted: make(chan struct{})}
	request.timer = time.AfterFunc(stagingTimeout, func() { b.runLocked(func() { b.leaveStaging(request) }) })
	q.waiting = slices.Insert(q.waiting, q.findIndex(rank), request)
	b.admitStagingRequests()
	return request
}

func (q *stagingQueue) findIndex(rank uint64) int {
	index, _ := slices.BinarySearchFunc(q.waiting, rank, func(request *stagingRequest, rank uint64) int { return cmp.Compare(request.rank, rank) })
	return index
}

// leaveStaging admits request if it still waits. It may be repeated.
func (b *build) leaveStaging(request *stagingRequest) {
	if request.hasLeft {
		return
	}
	request.hasLeft = true
	request.timer.Stop()
	q := &b.staging
	if index := q.findIndex(request.rank); index < len(q.waiting) && q.waiting[index] == request {
		q.waiting = slices.Delete(q.waiting, index, index+1)
		close(request.admitted)
	} else {
		q.activeCount--
	}
	b.admitStagingRequests()
	b.noteSlotChange()
}

func (b *build) admitStagingRequests() {
	for q := &b.staging; len(q.waiting) > 0 && q.arrivingCount == 0 && q.activeCount < int(b.node.record.Slots); q.activeCount++ {
		close(q.waiting[0].admitted)
		q.waiting = slices.Delete(q.waiting, 0, 1)
	}
}

// awaitAdmission is called without the lock.
func (r *stagingRequest) awaitAdmission(ctx context.Context) error {
	select {
	case <-r.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
