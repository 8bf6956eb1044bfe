package debugger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/wakeup"
)

func TestPreparationRunsWithinLimitsUnlessAwaited(t *testing.T) {
	const thread, rerunDuration, actionTime = 7, time.Minute, preparationDelay + preparationCheckInterval/2
	type action = func(*preparation, *atomic.Int64)
	cancelRerun := func(p *preparation, _ *atomic.Int64) { p.cancelRerun() }
	waitForThread := func(thread uint32) action {
		return func(p *preparation, _ *atomic.Int64) { p.waitForRerun(context.Background(), thread) }
	}
	for name, test := range map[string]struct {
		actionTime       time.Duration
		runAction        action
		expectedDuration time.Duration
	}{
		"short stop":     {preparationDelay / 2, cancelRerun, 0},
		"early request":  {preparationDelay / 2, waitForThread(thread), 0},
		"resume":         {actionTime, cancelRerun, actionTime - preparationDelay},
		"request":        {actionTime, waitForThread(thread), rerunDuration},
		"other thread":   {actionTime, waitForThread(thread + 1), maxPreparationDuration + preparationCheckInterval},
		"large download": {actionTime, func(_ *preparation, size *atomic.Int64) { size.Store(maxPreparationDownloadSize + 1) }, preparationCheckInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			var downloadedSize atomic.Int64
			var duration time.Duration
			p := schedulePreparation(t.Context(), thread, &downloadedSize, func(ctx context.Context) {
				startTime := time.Now()
				wakeup.SleepFor(ctx, rerunDuration)
				duration = time.Since(startTime)
			})
			time.Sleep(test.actionTime)
			test.runAction(p, &downloadedSize)
			<-p.done
			require.Equal(t, test.expectedDuration, duration, name)
		})
	}
}
