package controller

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"allstop/internal/base/wakeup"
)

const (
	stallCheckInterval = time.Second
	// maxStallCheckCount counts checks and not time, so a pause of the whole process is no stall.
	maxStallCheckCount = 10
)

// stallDetector notices that a controller is blocked although its Raft member runs. The member then reports that it
// is not ready, so the leader gives its builds to other controllers.
type stallDetector struct {
	// checkCount is the number of checks since a probe last returned.
	checkCount atomic.Int32
}

// monitorProgress calls probe repeatedly, one call at a time, until ctx ends and that call has returned.
func (d *stallDetector) monitorProgress(ctx context.Context, probe func()) {
	go func() {
		for wakeup.SleepFor(ctx, stallCheckInterval) {
			d.checkCount.Add(1)
		}
	}()
	for wakeup.SleepFor(ctx, stallCheckInterval) {
		probe()
		d.checkCount.Store(0)
	}
}

func (d *stallDetector) checkProgress() error {
	if d.checkCount.Load() > maxStallCheckCount {
		return fmt.Errorf("the controller has been blocked for over %v", maxStallCheckCount*stallCheckInterval)
	}
	return nil
}

// monitorProgress probes with reconcileState, which takes the locks of the state, the registry and the set of coordinators.
func (c *controller) monitorProgress(ctx context.Context) {
	c.stalls.monitorProgress(ctx, c.reconcileState)
}
