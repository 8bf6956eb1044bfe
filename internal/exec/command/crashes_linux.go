package command

import (
	"context"
	"os"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/tracing"
)

func (t *supervisedTree) configureDebugging(process Process) {
	t.breakpoints, t.crashConfig, t.reports = newTreeBreakpoints(process), t.newCrashConfig(process), process.reports
}

// abandonCrashes releases the stops that wait for a debugger.
func (t *supervisedTree) abandonCrashes() {
	if t.crashes.AbandonCrashes(); t.reports != nil {
		t.reports.settle()
	}
}

// newReportCheck returns a function for a thread that has just executed a program. Unless its result is nil, that must run while the stops are held.
func (t *supervisedTree) newReportCheck() func(tid int) func() {
	request, config := t.reports, t.breakpoints.config
	return func(tid int) func() {
		if request == nil || wakeup.IsClosed(request.settled) || !config.WatchesCrashes() {
			return nil
		}
		return func() {
			if inspector.HasRecoveringSanitizer(tid) {
				request.isNeeded.Store(true)
				request.breakpointsChanged.NotifyReceiver()
				<-request.settled
			}
		}
	}
}

// runWhileHeld reports whether any of tasks is not nil. Those then run in the background, followed by ReleaseStops.
func runWhileHeld(tracer *tracing.Tracer, tasks ...func()) (isHeld bool) {
	if tasks = slices.DeleteFunc(tasks, func(task func()) bool { return task == nil }); len(tasks) == 0 {
		return false
	}
	go func() {
		defer tracer.ReleaseStops()
		for _, task := range tasks {
			task()
		}
	}()
	return true
}

// newCrashConfig returns the fields that derive from process.
func (t *supervisedTree) newCrashConfig(process Process) inspector.CrashConfig {
	directory, watchesCrashes, handleHit := t.directory, newTreeBreakpoints(process).config.WatchesCrashes, process.HandleHit
	config := inspector.CrashConfig{GetDirectory: func() (string, error) { return string(directory), nil }}
	config.LocateSites = t.platform.locateSites
	if directory == "" {
		config.GetDirectory = process.createDirectory
	}
	if handleHit != nil && !process.ExpectsCrash {
		config.HandleHit = func(ctx context.Context, hit *pb.Hit) {
			if watchesCrashes() {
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

// locateSites is inspector.CrashConfig.LocateSites.
func (p *linuxPlatform) locateSites(ctx context.Context, file *os.File, queries []backtrace.SiteQuery) []backtrace.SiteList {
	unwinder := p.newUnwinder(ctx)
	defer unwinder.Close()
	lists, _ := unwinder.LocateSites(file, file.Name(), nil, queries, func(string) *os.File { return nil }) // The file then has no known sites.
	return lists
}
