package actioncache

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"allstop/internal/pb"
)

// Reading the clock takes no system call, and every compiler does it. But a program that formats a date, as for __DATE__,
// first looks up the time zone. Only the outputs of such a command are searched.

// maxZoneOffset bounds the offset of any time zone from UTC. Every offset is a multiple of zoneOffsetStep.
const (
	maxZoneOffset  = 14 * time.Hour
	zoneOffsetStep = 15 * time.Minute
)

var dateLayouts = []string{"Jan _2 2006", "2006-01-02", "2006/01/02", "02 Jan 2006"}

// findTimestamp returns why result depends on the clock, or "".
func (a *Action) findTimestamp(ctx context.Context, dependencies []*pb.Dependency, result *pb.CommandResult, startTime time.Time) string {
	if !slices.ContainsFunc(dependencies, func(dependency *pb.Dependency) bool {
		return string(dependency.Path) == "/etc/localtime" || bytes.HasPrefix(dependency.Path, []byte("/usr/share/zoneinfo"))
	}) {
		return ""
	}
	endTime := time.Now()
	for _, output := range result.Outputs {
		if output.Path == "" {
			continue // This is the list of accesses.
		}
		// An output above limits.ReadSize is not searched.
		content, _ := a.Cache.config.Artifacts.ReadArtifact(ctx, a.Build, output.Artifact)
		if containsDate(content, startTime, endTime) || containsTime(content, startTime, endTime) {
			return fmt.Sprintf("%q contains the present date or time", output.Path)
		}
	}
	return ""
}

// containsDate looks for a date that any time zone has had between startTime and endTime.
func containsDate(content []byte, startTime, endTime time.Time) bool {
	const dayDuration = 24 * time.Hour
	for day := startTime.UTC().Add(-maxZoneOffset).Truncate(dayDuration); day.Before(endTime.Add(maxZoneOffset)); day = day.Add(dayDuration) {
		if slices.ContainsFunc(dateLayouts, func(layout string) bool { return bytes.Contains(content, []byte(day.Format(layout))) }) {
			return true
		}
	}
	return false
}

// containsTime is containsDate for a time of day with seconds.
func containsTime(content []byte, startTime, endTime time.Time) bool {
	const stepSeconds = int64(zoneOffsetStep / time.Second)
	for index := 0; index+len(time.TimeOnly) <= len(content); index++ {
		if content[index+2] != ':' || content[index+5] != ':' {
			continue
		}
		if parsed, err := time.Parse(time.TimeOnly, string(content[index:index+len(time.TimeOnly)])); err == nil &&
			(endTime.Unix()-parsed.Unix())%stepSeconds <= endTime.Unix()-startTime.Unix() {
			return true
		}
	}
	return false
}
