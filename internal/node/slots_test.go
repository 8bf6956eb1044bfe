package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotIsReclaimedFromAThreadWithoutSafePoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSlotPool(1)
		overdue, _ := pool.tryAcquireSlot()
		start := time.Now()
		next, acquired := pool.waitForSlot(nil)
		require.True(t, acquired)
		require.InDelta(t, 1.5, float64(time.Since(start))/float64(slotTimeout), 0.5)

		pool.releaseSlot(overdue)
		_, acquired = pool.tryAcquireSlot()
		require.False(t, acquired, "a reclaimed grant has released the slot of its successor")
		pool.releaseSlot(next)
		_, acquired = pool.tryAcquireSlot()
		require.True(t, acquired)
	})
}
