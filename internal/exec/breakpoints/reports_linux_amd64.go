package breakpoints

import (
	"cmp"

	"allstop/internal/base/pb"
)

// ThreadSanitizer and UndefinedBehaviorSanitizer call these functions for a report after which the process goes on.
const (
	hookRaceReport              = "__tsan_on_report"
	hookUndefinedBehaviorReport = "__ubsan_on_report"
)

// getReportVersion returns nil unless the command must be followed for the reports of its sanitizers.
func (f *Follower) getReportVersion() *version {
	if f.config.NeedsReports == nil || !f.config.NeedsReports() {
		return nil
	}
	return cmp.Or(f.ownReportVersion, f.config.Table.reportVersion.Load())
}

// findReport returns nil unless t, which has entered hook, must stop for a report.
func (f *Follower) findReport(t *thread, hook string) *pb.Hit {
	if hook != hookRaceReport && hook != hookUndefinedBehaviorReport || f.config.NewReportHit == nil || !f.config.WatchesCrashes() {
		return nil
	}
	return f.config.NewReportHit(t.tid, hook == hookRaceReport)
}
