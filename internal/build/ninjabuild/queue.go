package ninjabuild

import (
	"container/heap"

	"allstop/internal/language/ninja"
)

// taskHeap implements heap.Interface, with the highest priority first and otherwise in the order of the manifest.
type taskHeap []*task

func (h taskHeap) Len() int { return len(h) }
func (h taskHeap) Less(i, j int) bool {
	return h[i].priority > h[j].priority || h[i].priority == h[j].priority && h[i].Index < h[j].Index
}
func (h taskHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(t any)   { *h = append(*h, t.(*task)) }
func (h *taskHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// poolState is the use of one of Ninja's pools.
type poolState struct {
	usedCount int
	// delayed has, for each Queue, the tasks that have found the pool full.
	delayed [2]taskHeap
}

// queues hands out the slots that jobs need.
type queues struct {
	// ready is indexed by Queue.
	ready [2]taskHeap
	pools map[*ninja.Pool]*poolState
	local *localSlots
	// jobLimit is -j, or 0.
	jobLimit, remoteCount int
	getRemoteCapacity     func() int
}

func (q *queues) pushTask(t *task) { heap.Push(&q.ready[t.queue], t) }

// getPool returns nil for a task that no pool limits.
func (q *queues) getPool(t *task) *poolState {
	if t.Pool == nil || t.Pool.Depth == 0 {
		return nil
	}
	if q.pools[t.Pool] == nil {
		q.pools[t.Pool] = &poolState{}
	}
	return q.pools[t.Pool]
}

// popTask returns a task with its slots, or nil if none can start.
func (q *queues) popTask() *task {
	if q.jobLimit > 0 && q.local.usedCount+q.remoteCount >= q.jobLimit {
		return nil
	}
	for queue := range q.ready {
		ready := &q.ready[queue]
		for ready.Len() > 0 {
			t := (*ready)[0]
			pool := q.getPool(t)
			if pool != nil && pool.usedCount >= t.Pool.Depth {
				heap.Push(&pool.delayed[queue], heap.Pop(ready))
				continue
			}
			if t.queue == LocalQueue && !q.local.tryAcquire() || t.queue == RemoteQueue && q.remoteCount >= max(q.getRemoteCapacity(), 1) {
				break
			}
			if t.queue == RemoteQueue {
				q.remoteCount++
			}
			if pool != nil {
				pool.usedCount++
			}
			t.hasSlot = true
			return heap.Pop(ready).(*task)
		}
	}
	return nil
}

// releaseSlots does nothing if t has none.
func (q *queues) releaseSlots(t *task) {
	if !t.hasSlot {
		return
	}
	if t.hasSlot = false; t.queue == LocalQueue {
		q.local.releaseSlot()
	} else {
		q.remoteCount--
	}
	if pool := q.getPool(t); pool != nil {
		pool.usedCount--
		for queue := range pool.delayed {
			if pool.delayed[queue].Len() > 0 {
				q.pushTask(heap.Pop(&pool.delayed[queue]).(*task))
			}
		}
	}
}
