package scheduler

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservationsAreGrantedInOrderWithinTheBudget(t *testing.T) {
	s := New(&sync.Mutex{}, NewPool(1), 100)
	var granted []string
	reserve := func(name string, size int) *Task {
		task := s.NewTask(nil, func() { granted = append(granted, name) })
		task.ReserveMemory(size)
		return task
	}
	oversized, withdrawn := reserve("oversized", 500), reserve("withdrawn", 60)
	large, _, _ := reserve("large", 60), reserve("small", 30), reserve("last", 30)
	oversized.ReserveMemory(500)
	require.True(t, oversized.HasReservedMemory())
	withdrawn.ReleaseMemory()
	require.Equal(t, []string{"oversized"}, granted)

	for range reservationSliceCount {
		oversized.AgeReservation()
	}
	require.Equal(t, []string{"oversized", "large", "small"}, granted)

	oversized.ReserveMemory(1)
	require.False(t, oversized.HasReservedMemory(), "a task whose reservation has expired overtook another")
	large.ReleaseMemory()
	require.Equal(t, []string{"oversized", "large", "small", "last", "oversized"}, granted)
}
