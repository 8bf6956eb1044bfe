package breakpoints

import (
	"slices"

	"allstop/internal/exec/backtrace"
)

// needsSourceCheck reports whether lists, the answers to the queries of current, have a source that Config.CheckSource must approve.
func (f *Follower) needsSourceCheck(current *version, lists []backtrace.SiteList) bool {
	for index, breakpoint := range current.breakpoints {
		if f.config.CheckSource != nil && breakpoint.Source != nil && index < len(lists) && len(lists[index].Files) > 0 {
			return true
		}
	}
	return false
}

// excludeOtherSources adds to queries the files in lists that are not proved to be the sources of their breakpoints, and reports
// whether there are any. It may block. Its verdicts hold for this command only, so the version must not cache them.
func (f *Follower) excludeOtherSources(current *version, modulePath string, lists []backtrace.SiteList, queries []backtrace.SiteQuery) bool {
	if !f.needsSourceCheck(current, lists) {
		return false
	}
	for index, breakpoint := range current.breakpoints {
		if breakpoint.Source == nil {
			continue
		}
		for _, file := range lists[index].Files {
			if err := f.config.CheckSource(f.ctx, breakpoint.Source, modulePath, file); err != nil {
				if queries[index].ExcludedFiles = append(queries[index].ExcludedFiles, file); f.ctx.Err() == nil {
					current.reportStatus(breakpoint.Id, 0, err.Error())
				}
			}
		}
	}
	return slices.ContainsFunc(queries, func(query backtrace.SiteQuery) bool { return query.ExcludedFiles != nil })
}
