package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStopEndsTheWaitsForPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		pool := NewPool(1)
		pool.tryAcquirePermit() // A thread of another build has the node's only permit.
		s := New(&mu, pool, 0)
		var results []bool
		setProgress := func(isStopping, isHalted bool) {
			mu.Lock()
			s.SetStopProgress(isStopping, isHalted)
			mu.Unlock()
			synctest.Wait()
		}
		setProgress(false, false)
		for range 2 {
			go func() {
				mu.Lock()
				defer mu.Unlock()
				task := s.NewTask(nil, nil)
				task.AcquirePermit()
				results = append(results, task.HasPermit())
			}()
		}
		synctest.Wait()
		require.Empty(t, results)

		setProgress(true, false)
		require.Equal(t, []bool{true}, results, "a stopping build bypasses the pool, but keeps its own limit")
		setProgress(true, true)
		require.Equal(t, []bool{true, false}, results)
	})
}

func TestBurstOfTasksStartsFewGoroutinesAtATime(t *testing.T) {
	s := New(&sync.Mutex{}, NewPool(1), 0)
	tasks := make([]*Task, maxStartingCount+2)
	for index := range tasks {
		start := func() {
			if task := tasks[index]; task.MayStart() {
				task.WakeGoroutine(true)
			} else {
				task.DeferStart()
			}
		}
		tasks[index] = s.NewTask(func() {}, start)
		start()
	}
	require.Equal(t, maxStartingCount, s.CountActiveTasks())
	first, second := tasks[maxStartingCount], tasks[maxStartingCount+1]

	tasks[0].AcquirePermit()
	tasks[0].ReleasePermit()
	tasks[0].EnterSafePoint(Parked)
	require.True(t, first.HasStarted())
	require.False(t, second.HasStarted())
	tasks[1].EnterSafePoint(Parked)
	require.True(t, second.HasStarted())
}
