package actioncache

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"allstop/internal/filetree"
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

// findTimestamp returns why result depends on the clock or on the modification time of a file in tree, or "".
func (a *Action) findTimestamp(ctx context.Context, tree *filetree.Tree, dependencies []*pb.Dependency, result *pb.CommandResult, startTime time.Time) string {
	if !slices.ContainsFunc(dependencies, func(dependency *pb.Dependency) bool {
		return string(dependency.Path) == "/etc/localtime" || bytes.HasPrefix(dependency.Path, []byte("/usr/share/zoneinfo"))
	}) {
		return ""
	}
	times := newTimeSet()
	for seconds, endSeconds := startTime.Unix(), time.Now().Unix(); seconds <= endSeconds; seconds++ {
		times.addTime(seconds)
	}
	for _, dependency := range dependencies {
		if node := tree.FindNode(string(dependency.Path)); node.GetArtifact() != nil {
			times.addTime(node.ModifiedNs / int64(time.Second))
		}
	}
	for _, output := range result.Outputs {
		if output.Path == "" {
			continue // This is the list of accesses.
		}
		// An output above limits.ReadSize is not searched.
		content, _ := a.Cache.config.Artifacts.ReadArtifact(ctx, a.Build, output.Artifact)
		if times.containsDate(content) || times.containsTime(content) || times.containsUnixTime(content) {
			return fmt.Sprintf("%q contains the time of the run or of an input", output.Path)
		}
	}
	return ""
}

// timeSet holds the moments that a command may have written as text, in any time zone.
type timeSet struct {
	// The keys are Unix times in seconds: of the moments, of the start of their dates, and modulo zoneOffsetStep.
	moments, dates, remainders map[int64]bool
}

func newTimeSet() timeSet { return timeSet{map[int64]bool{}, map[int64]bool{}, map[int64]bool{}} }

func getRemainder(moment time.Time) int64 {
	return moment.Unix() - moment.Truncate(zoneOffsetStep).Unix()
}

func (s timeSet) addTime(unixSeconds int64) {
	moment := time.Unix(unixSeconds, 0)
	s.moments[unixSeconds], s.remainders[getRemainder(moment)] = true, true
	for _, offset := range []time.Duration{-maxZoneOffset, 0, maxZoneOffset} {
		s.dates[moment.Add(offset).Truncate(24*time.Hour).Unix()] = true
	}
}

// containsDate reports whether any date in content is one of s.
func (s timeSet) containsDate(content []byte) bool {
	for date := range s.dates {
		for _, layout := range dateLayouts {
			if bytes.Contains(content, time.Unix(date, 0).UTC().AppendFormat(nil, layout)) {
				return true
			}
		}
	}
	return false
}

// containsTime is containsDate for a time of day with seconds.
func (s timeSet) containsTime(content []byte) bool {
	for index := 0; index+len(time.TimeOnly) <= len(content); index++ {
		if content[index+2] != ':' || content[index+5] != ':' {
			continue
		}
		if parsed, err := time.Parse(time.TimeOnly, string(content[index:index+len(time.TimeOnly)])); err == nil && s.remainders[getRemainder(parsed)] {
			return true
		}
	}
	return false
}

// containsUnixTime is containsDate for a decimal number of seconds, or of a smaller unit, since 1970.
func (s timeSet) containsUnixTime(content []byte) bool {
	const unixTimeDigitCount = 10
	var number, digitCount int64
	for _, character := range content {
		if character < '0' || character > '9' {
			number, digitCount = 0, 0
		} else if number, digitCount = 10*number+int64(character-'0'), digitCount+1; digitCount == unixTimeDigitCount && s.moments[number] {
			return true
		}
	}
	return false
}
