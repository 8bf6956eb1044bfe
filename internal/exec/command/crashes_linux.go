package command

import (
	"context"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
)

// newCrashConfig returns the fields that derive from process.
func (t *supervisedTree) newCrashConfig(process Process) inspector.CrashConfig {
	directory, table, handleHit := t.directory, process.breakpoints, process.HandleHit
	config := inspector.CrashConfig{GetDirectory: func() (string, error) { return string(directory), nil }}
	if directory == "" {
		config.GetDirectory = process.createDirectory
	}
	if handleHit != nil && !process.ExpectsCrash {
		config.HandleHit = func(ctx context.Context, hit *pb.Hit) {
			if table.StopsAtFailures() {
				handleHit(ctx, hit)
			}
		}
	}
	return config
}

func (t *supervisedTree) createCrashRecorder() {
	t.crashConfig.Tracer = t.tracer
	t.crashes = inspector.NewCrashRecorder(t.crashConfig)
}

// isLauncherWatched reports whether a supervisor would pass the tracer of this command on to the next.
func (t *supervisedTree) isLauncherWatched() bool {
	return t.platform.isInPlace && t.server == nil && t.watchedLauncherTID != 0 && kernel.ParseField(kernel.ReadThreadStatus(t.watchedLauncherTID), "TracerPid:") != 0
}

func (t *supervisedTree) hasSavedCrashes() bool {
	if t.crashes == nil {
		return false
	}
	crashes, _ := t.crashes.ListCrashes()
	return len(crashes) > 0
}
