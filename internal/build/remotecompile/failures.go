package remotecompile

import (
	"context"
	"sync"

	"allstop/internal/build/ninjabuild"
)

// failureCounter applies -k to the jobs that the engine has started already. The engine learns of a failure only once its thread has
// ended, and it knows nothing of the remote jobs that wait to be repeated on the client. It is safe for concurrent use.
type failureCounter struct {
	// limit is 0 for none.
	limit int

	mutex sync.Mutex
	// pendingCount counts the failed commands whose threads a debugger may still restart.
	pendingCount, finalCount int
	// resolved closes when pendingCount falls.
	resolved chan struct{}
}

func newFailureCounter(limit int) *failureCounter {
	return &failureCounter{limit: limit, resolved: make(chan struct{})}
}

func (c *failureCounter) addPendingFailure() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pendingCount++
}

func (c *failureCounter) resolveFailure(isFinal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingCount--; isFinal {
		c.finalCount++
	}
	close(c.resolved)
	c.resolved = make(chan struct{})
}

func (c *failureCounter) hasFailure() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.finalCount > 0
}

// admitCommand returns nil once a command may start, and ninjabuild.ErrNotStarted if none may.
func (c *failureCounter) admitCommand(ctx context.Context) error {
	for {
		c.mutex.Lock()
		pendingCount, finalCount, resolved := c.pendingCount, c.finalCount, c.resolved
		c.mutex.Unlock()
		if c.limit == 0 || pendingCount+finalCount < c.limit {
			return nil
		} else if finalCount >= c.limit {
			return ninjabuild.ErrNotStarted
		}
		select {
		case <-resolved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
