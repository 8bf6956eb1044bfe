package executor

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// stagingTimeout bounds how long a job takes part in the staging order, so that inputs that are
// slow or lost delay no other job.
const stagingTimeout = 50 * time.Millisecond

// stagingQueue lets as many jobs as the node has CPU slots fetch their inputs at once, by
// ascending rank. A burst of jobs would otherwise share the network, become ready late and in random
// order, and defeat a program that spawns its longest commands first.
type stagingQueue struct {
	capacity int

	mu          sync.Mutex
	lastRank    uint64
	waiting     []*Job
	activeCount int
	// unstagedCount is the number of jobs between EnqueueJob and the end of stageJob, also after stagingTimeout.
	unstagedCount int
	// arrivingCount is the number of threads between BeginArrival and EndArrival.
	arrivingCount int
}

// getFirstRank returns the rank of the first job of thread. It follows the order of spawns on all
// nodes, and so stays valid when the thread moves.
func getFirstRank(thread ids.Thread) uint64 { return uint64(thread) << 32 }

// BeginArrival announces a new thread. No job is admitted until the matching EndArrival, because the goroutines of
// threads that arrive together start in any order, and this one may enqueue a job of a lower rank.
func (e *Executor) BeginArrival(thread ids.Thread) {
	e.staging.updateQueue(func(q *stagingQueue) {
		q.lastRank = max(q.lastRank, getFirstRank(thread))
		q.arrivingCount++
	})
}

// EndArrival declares that an announced thread has had its first time slice.
func (e *Executor) EndArrival() { e.staging.updateQueue(func(q *stagingQueue) { q.arrivingCount-- }) }

// EnqueueJob ranks job and enters it in the staging order. RunJob must follow. Any but the first job of a thread
// ranks after all that the node knows of, so that a thread overtakes others only once.
// Jobs with a priority rank before all those, and after regenerations.
func (e *Executor) EnqueueJob(job *Job, isFirstOfThread bool) {
	e.staging.updateQueue(func(q *stagingQueue) {
		if priority := job.Request.View.GetPriority(); priority > 0 {
			if job.HasMoved {
				// Any free slot of the pool can take the other jobs.
				priority = math.MaxUint32
			}
			job.rank = getFirstRank(ids.MainThread) - uint64(priority)
		} else if job.rank = getFirstRank(ids.Thread(job.Producer.Id)); !isFirstOfThread {
			q.lastRank++
			job.rank = q.lastRank
		}
		q.unstagedCount++
		job.admitted = make(chan struct{})
		index, _ := slices.BinarySearchFunc(q.waiting, job, CompareJobs)
		q.waiting = slices.Insert(q.waiting, index, job)
	})
}

// CompareJobs orders enqueued jobs as they get their CPU slots.
func CompareJobs(a, b *Job) int { return cmp.Compare(a.rank, b.rank) }

// CountStagingJobs returns the number of jobs that are about to ask for CPU slots. It includes slow ones: their node
// would otherwise receive one more thread at every stagingTimeout, and none of those can move again.
func (e *Executor) CountStagingJobs() (count int) {
	e.staging.updateQueue(func(q *stagingQueue) { count = q.unstagedCount })
	return count
}

// stageJob calls prepareJob for an enqueued job in its turn, and removes the job from the queue.
func (e *Executor) stageJob(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	leaveQueue := sync.OnceFunc(func() {
		e.staging.updateQueue(func(q *stagingQueue) {
			if index := slices.Index(q.waiting, job); index >= 0 {
				q.admitJob(index)
			}
			q.activeCount--
		})
	})
	defer func() {
		leaveQueue()
		e.staging.updateQueue(func(q *stagingQueue) { q.unstagedCount-- })
		e.Host.HandleSlotChange()
	}()
	defer time.AfterFunc(stagingTimeout, leaveQueue).Stop()
	requestTime := time.Now()
	select {
	case <-job.admitted:
		return e.prepareJob(ctx, job, requestTime)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// updateQueue calls update with the lock held, and then admits as many jobs as it may.
func (q *stagingQueue) updateQueue(update func(*stagingQueue)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	update(q)
	for len(q.waiting) > 0 && q.arrivingCount == 0 && q.activeCount < q.capacity {
		q.admitJob(0)
	}
}

func (q *stagingQueue) admitJob(index int) {
	close(q.waiting[index].admitted)
	q.waiting = slices.Delete(q.waiting, index, index+1)
	q.activeCount++
}
