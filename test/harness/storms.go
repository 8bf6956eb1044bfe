package harness

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/stop/epoch"
	"allstop/test/dapclient"
	"allstop/test/harness/knownbug"
)

// RequireSplitCause checks stopped, the first stop of a storm, which lacks some of the storm's hits. It must name a limit that only a
// busy host or a fault can reach, so a stall cannot fail this check, and no split passes it without one. If the threads wait in
// sleeps, those are exempt that had not begun theirs. The build must still be at stopped.
func RequireSplitCause(ctx context.Context, t *testing.T, client *dapclient.Client, stopped dapclient.Stopped, isReleasedBySleeps bool) {
	t.Helper()
	timing := stopped.Timing
	t.Logf("a storm has split after %d hits; complete: %v; timing: %+v", stopped.HitCount, stopped.Complete, timing)
	switch timing.CoalescingLimit {
	case "clock", "recovery":
	case "time":
		duration := stopped.Time.Sub(time.Unix(0, min(timing.FirstHitUnixNs, timing.OpenUnixNs)))
		// A subtest keeps the expected failure from skipping the caller's other checks.
		t.Run("a split follows the timeout", func(t *testing.T) {
			// The bug is that a delayed node ends coalescing early. Any other early split fails the test.
			require.GreaterOrEqual(t, duration, max(epoch.CoalescingTimeout-time.Duration(timing.LongestDelayNs), epoch.MinLimitedStopDuration))
			knownbug.AllowFailure(t, "K31", epoch.CoalescingTimeout, min(duration, epoch.CoalescingTimeout))
		})
	default:
		require.Empty(t, timing.CoalescingLimit)
		if !stopped.Complete {
			return
		}
		require.True(t, isReleasedBySleeps, "the storm has split without a cause")
		snapshot, err := client.GetSnapshot(ctx)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(snapshot.Threads, func(thread dapclient.Thread) bool { return thread.Activity == "sleep" }),
			"the storm has split without a cause: %+v", snapshot.Threads)
	}
}
