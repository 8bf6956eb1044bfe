package breakpoints_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// The program's signals exhaust the budget of the tracer of crashes, which then releases it unless it has breakpoints.
func TestBreakpointHitsInAProcessWithManySignals(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "cc -g many_signals.c")
	breakpoint := findMarker(t, "many_signals.c", "after the signals")
	for name, isSetFirst := range map[string]bool{"set before the start": true, "set after the release": false} {
		t.Run(name, func(t *testing.T) {
			f, markerPath := newFixture(t, command.FreezerSignal), filepath.Join(t.TempDir(), "marker")
			if isSetFirst {
				f.setBreakpoints(breakpoint)
			}
			started, err := f.group.NewCommand()
			require.NoError(t, err)
			var hitCount atomic.Int32
			require.NoError(t, started.StartProcess(t.Context(), command.Process{
				Argv: []string{program, markerPath}, RecordsCrashes: true, Timeout: time.Second, HandleHit: func(context.Context, *pb.Hit) { hitCount.Add(1) },
			}))
			require.Eventually(t, func() bool { _, err := os.Stat(markerPath); return err == nil }, testTimeout, time.Millisecond)
			if !isSetFirst {
				f.setBreakpoints(breakpoint)
			}
			require.Eventually(t, func() bool { return hitCount.Load() > 0 }, testTimeout, time.Millisecond)
			require.NoError(t, os.Remove(markerPath))
			require.Equal(t, outcome{0, "5000"}, f.waitForOutcome(started))
		})
	}
}
