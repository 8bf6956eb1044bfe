package breakpoints

import (
	"context"
	"os"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command/tracing"
)

// Config connects a Follower to its command.
type Config struct {
	Table     *Table
	Tracer    *tracing.Tracer
	HandleHit HitHandler
	// CheckSource is nil if the names in the command's debug information identify their sources.
	CheckSource SourceCheck
	// NewLocator returns the locator for steps, which ends with ctx.
	NewLocator func(ctx context.Context) Locator
	// NeedsReports reports whether the command has executed a program whose sanitizer goes on after a report. NewReportHit returns the hit
	// for such a report of thread tid, or nil. Both are nil if the command never stops at one.
	NeedsReports func() bool
	NewReportHit func(tid int, isRace bool) *pb.Hit
	// ReportsAllCrashes asks for those hits even if no debugger stops at failures.
	ReportsAllCrashes bool
	// WatchOptions are the ptrace options that the tracer's watch needs, or 0 if it has none.
	WatchOptions int
	// UndoInterruption is as intercept.Server.UndoInterruption.
	UndoInterruption func(tid int, isIgnored func() bool)
	// OpenRoot returns the directory in which separate debug information for thread tid may be searched, or nil.
	OpenRoot func(tid int) *os.File
	// OpenMissingFile returns a file with debug information that is not in that directory, or nil.
	OpenMissingFile func(ctx context.Context, path string) *os.File
}

// WatchesCrashes reports whether HandleHit gets the crashes and reports of the command.
func (c Config) WatchesCrashes() bool { return c.ReportsAllCrashes || c.Table.StopsAtFailures() }
