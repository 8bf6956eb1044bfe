package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStoppingBuildGoesFirstAndHaltedBuildDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		runLocked := func(function func()) {
			go func() {
				mu.Lock()
				defer mu.Unlock()
				function()
			}()
			synctest.Wait()
		}
		pool := NewPool(1)
		newBuild := func() *Scheduler {
			s := New(&mu, pool, 0)
			s.SetStopProgress(false, false)
			return s
		}
		var returned []string
		acquire := func(s *Scheduler, name string) (release func()) {
			task := s.NewTask(nil, nil)
			runLocked(func() {
				task.AcquirePermit()
				returned = append(returned, name)
			})
			return func() { runLocked(func() { task.ReleasePermit() }) }
		}
		stopping := newBuild()
		releaseHolder, _ := acquire(newBuild(), "holder"), acquire(newBuild(), "other")
		releaseFirst, releaseSecond := acquire(stopping, "first"), acquire(stopping, "second")
		runLocked(func() { stopping.SetStopProgress(true, false) })
		require.Equal(t, []string{"holder"}, returned, "a stop has raised the number of running tasks")

		releaseHolder()
		releaseFirst()
		require.Equal(t, []string{"holder", "first", "second"}, returned)
		releaseSecond()
		require.Equal(t, []string{"holder", "first", "second", "other"}, returned)

		returned = nil
		acquire(stopping, "third")
		acquire(stopping, "fourth")
		require.Empty(t, returned)
		runLocked(func() { stopping.SetStopProgress(true, true) })
		require.ElementsMatch(t, []string{"third", "fourth"}, returned)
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

func TestTaskThatWaitsToRunIsParkedWithoutRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		runLocked := func(function func()) {
			mu.Lock()
			function()
			mu.Unlock()
			synctest.Wait()
		}
		pool, runCount := NewPool(1), 0
		s := New(&mu, pool, 0)
		s.SetStopProgress(false, false)
		var task *Task
		task = s.NewTask(func() {
			mu.Lock()
			defer mu.Unlock()
			task.AcquirePermitAtSafePoint()
			runCount++
			task.EnterSafePoint(Parked)
			task.AwaitWakeup()
			runCount++
		}, nil)
		parkTask := func() {
			require.True(t, task.IsWaitingToRun())
			task.EnterSafePoint(Parked)
			require.Zero(t, s.CountForegroundTasks())
		}

		otherGrant := pool.tryAcquirePermit()
		runLocked(func() { task.WakeGoroutine(true) })
		runLocked(parkTask)
		runLocked(func() { pool.releasePermit(otherGrant, false) })
		require.Zero(t, runCount)
		require.NotZero(t, pool.tryAcquirePermit(), "the parked task has kept its permit")

		runLocked(func() { task.WakeGoroutine(true) })
		require.Equal(t, 1, runCount)
		runLocked(func() {
			for range 3 {
				task.WakeGoroutine(true)
				parkTask()
			}
		})
		require.Equal(t, 1, runCount)
		runLocked(func() { task.WakeGoroutine(true) })
		require.Equal(t, 2, runCount)
	})
}
