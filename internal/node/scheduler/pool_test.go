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
		overdue := pool.tryAcquirePermit()
		start := time.Now()
		next := pool.waitForPermit(nil, nil)
		require.NotZero(t, next)
		require.InDelta(t, 1.5, float64(time.Since(start))/float64(permitTimeout), 0.5)

		pool.releasePermit(overdue, false)
		require.Zero(t, pool.tryAcquirePermit(), "a reclaimed grant has released the permit of its successor")
		pool.releasePermit(next, false)
		require.NotZero(t, pool.tryAcquirePermit())
	})
}
