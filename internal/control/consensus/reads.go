package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
)

// readIntervalTicks is the interval of the reads that prove contact with a quorum. They also replace
// reads that were lost.
const readIntervalTicks = 4

// LeaseDuration bounds the staleness of a member for which HasLease is true.
const LeaseDuration = quorumTimeout

// readQueue implements linearizable reads with Raft's ReadIndex. The context of a read is the process
// id and the time at which it was sent. Times are offsets from origin.
type readQueue struct {
	// process is random, and distinguishes this process's reads from those of its predecessor.
	process uint64
	origin  time.Time
	// waiters is in order of arrival.
	waiters []readWaiter
	// confirmed holds the reads that a quorum has confirmed, until their index is applied.
	confirmed []raft.ReadState

	sentTime           time.Duration
	sentTerm, sentTick uint64
	// contactTime is the time at which the latest completed read was sent; 0 if there is none.
	contactTime time.Duration
	// leaseEndTime is contactTime plus LeaseDuration, or 0. Any goroutine may read it.
	leaseEndTime atomic.Int64
}

type readWaiter struct {
	arrivalTime time.Duration
	done        chan<- outcome
}

// SynchronizeState returns once this member has applied every command that was committed before the call.
// It returns ErrNotReady, with the reason, if the member is not ready or ceases to be.
func (n *Node) SynchronizeState(ctx context.Context) error {
	_, err := n.callAction(ctx, func(done chan<- outcome) {
		n.reads.waiters = append(n.reads.waiters, readWaiter{arrivalTime: time.Since(n.reads.origin), done: done})
	})
	return err
}

// sendRead asks the leader for its commit index if a waiter needs it, or if the interval has passed.
func (n *Node) sendRead() {
	queue, status := &n.reads, n.raft.BasicStatus()
	// Before the leader's first entry is applied, a sole voter would report a stale commit index.
	if status.Lead == raft.None || n.applied.term != status.GetTerm() {
		return
	}
	hasNewWaiter := len(queue.waiters) > 0 && queue.waiters[len(queue.waiters)-1].arrivalTime >= queue.sentTime
	if !hasNewWaiter && queue.sentTerm == status.GetTerm() && n.tickCount-queue.sentTick < readIntervalTicks {
		return
	}
	queue.sentTime, queue.sentTerm, queue.sentTick = time.Since(queue.origin), status.GetTerm(), n.tickCount
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, queue.process), uint64(queue.sentTime)))
}

// completeReads advances contactTime over the confirmed reads up to appliedIndex.
func (q *readQueue) completeReads(appliedIndex uint64) {
	q.confirmed = slices.DeleteFunc(q.confirmed, func(read raft.ReadState) bool {
		if read.Index > appliedIndex {
			return false
		}
		if len(read.RequestCtx) == 16 && binary.BigEndian.Uint64(read.RequestCtx) == q.process {
			q.contactTime = max(q.contactTime, time.Duration(binary.BigEndian.Uint64(read.RequestCtx[8:])))
			q.leaseEndTime.Store(int64(q.contactTime + LeaseDuration))
		}
		return true
	})
}

func (q *readQueue) hasQuorum() bool {
	return time.Since(q.origin) < time.Duration(q.leaseEndTime.Load())
}

// HasLease reports whether this member is known to have applied every command that was committed more than
// LeaseDuration ago. Unlike Status.Ready, it is false from the first instant after a long suspension of the process.
func (n *Node) HasLease() bool { return n.reads.hasQuorum() }

// releaseReads answers the waiters that arrived before a completed read was sent, or all if the
// member is not ready.
func (n *Node) releaseReads() {
	var err error
	if len(n.reads.waiters) > 0 && !n.status.Ready {
		err = fmt.Errorf("%w: %s", ErrNotReady, n.status.WaitingReason)
	}
	n.reads.waiters = slices.DeleteFunc(n.reads.waiters, func(waiter readWaiter) bool {
		if err == nil && waiter.arrivalTime >= n.reads.contactTime {
			return false
		}
		waiter.done <- outcome{err: err}
		return true
	})
}
