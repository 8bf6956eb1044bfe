package remotemake

import (
	"context"
	"time"
)

const (
	// pacingInterval is the time without a repayment after which waiters may use idle cores.
	pacingInterval = 20 * time.Millisecond
	// maxStallDuration is the time without a repayment after which one waiter continues in any case, as the holders of tokens may poll for it.
	maxStallDuration = time.Second
)

// paceWaiters releases the waiters that get no token, as while Make is in $(shell), or the other jobs need a waiter's lock.
// It only spreads local work over time, so no result depends on countActiveJobs. It returns once sleepFor has returned false.
func (s *jobserver) paceWaiters(ctx context.Context, sleepFor func(context.Context, time.Duration) bool, countActiveJobs func() int) {
	var stallDuration time.Duration
	for lastRepaymentCount := 0; sleepFor(ctx, pacingInterval); {
		waiterCount, repaymentCount := s.getProgress()
		if waiterCount == 0 || repaymentCount != lastRepaymentCount {
			lastRepaymentCount, stallDuration = repaymentCount, 0
			continue
		}
		stallDuration += pacingInterval
		if idleCount := s.coreCount - countActiveJobs(); idleCount > 0 || stallDuration >= maxStallDuration {
			s.releaseWaiters(max(idleCount, 1))
			stallDuration = 0
		}
	}
}
