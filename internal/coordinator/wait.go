package coordinator

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/wakeup"
)

// waitForRound returns true at the next tick of ticker or notification of signal, and false when ctx ends.
func waitForRound(ctx context.Context, ticker *time.Ticker, signal wakeup.Signal) bool {
	select {
	case <-ticker.C:
	case <-signal:
	case <-ctx.Done():
		return false
	}
	return true
}

// waitUntil returns true once isMetLocked does, or false when ctx ends or the coordinator stops.
func (c *Coordinator) waitUntil(ctx context.Context, isMetLocked func() bool) bool {
	for {
		isOver := ctx.Err() != nil || c.done.Err() != nil
		c.mu.Lock()
		isMet, changed := isMetLocked(), c.changed
		c.mu.Unlock()
		if isMet || isOver {
			return isMet
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-c.done.Done():
		}
	}
}

// getInterruptionError explains why a call ends early: the caller left, or else the coordinator did.
func getInterruptionError(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	return status.Error(codes.Unavailable, ErrDeposed.Error())
}
