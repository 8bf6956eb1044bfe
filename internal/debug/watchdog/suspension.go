package watchdog

import (
	"cmp"
	"context"

	"github.com/prometheus/procfs"

	"allstop/internal/client"
)

// isClientSuspended reports whether a signal or a debugger has stopped the parent of this process.
func isClientSuspended() bool {
	process, err := procfs.Self()
	if err != nil {
		return false
	}
	status, _ := process.Stat() // After an error the parent is 0, which does not exist.
	if process, err = procfs.NewProc(status.PPID); err != nil {
		return false
	}
	status, _ = process.Stat() // After an error the state is empty.
	return status.State == "T" || status.State == "t"
}

// reportSuspensions keeps the build or the session of current alive while its client is suspended. It returns when ctx ends, at the latest.
func reportSuspensions(ctx context.Context, current tasks) {
	build := cmp.Or(current.Build, current.Detach.GetBuild())
	if current.Config == nil || build == 0 {
		return
	}
	// The client has loaded the same configuration.
	if pool, err := client.New(current.Config); err == nil {
		defer pool.Close()
		pool.ReportSuspensions(ctx, build, isClientSuspended)
	}
}
