package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermitIsReclaimedFromAThreadWithoutSafePoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		overdue, _ := pool.tryAcquirePermit()
		start := time.Now()
		next, acquired := pool.waitForPermit(nil)
		require.True(t, acquired)
		require.InDelta(t, 1.5, float64(time.Since(start))/float64(permitTimeout), 0.5)

		pool.releasePermit(overdue)
		_, acquired = pool.tryAcquirePermit()
		require.False(t, acquired, "a reclaimed grant has released the permit of its successor")
		pool.releasePermit(next)
		_, acquired = pool.tryAcquirePermit()
		require.True(t, acquired)
	})
}
