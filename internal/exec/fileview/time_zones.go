package fileview

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

// timeZones holds the files that glibc opens for the values of TZ with which a command has started programs. Each is an absolute
// path, or a slash and a name in the directory TZDIR.
type timeZones struct{ pathSuffixes []string }

// isZoneFile reports whether a lookup of name may be that of a time zone.
func (z *timeZones) isZoneFile(name string) bool {
	return name == "/etc/localtime" || strings.Contains(name, "/zoneinfo/") ||
		slices.ContainsFunc(z.pathSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
}

// HandleTimeZone implements intercept.TimeZoneHandler.
func (s *Session) HandleTimeZone(value string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.source == nil {
		return
	}
	suffix := strings.TrimPrefix(cmp.Or(value, "Universal"), ":")
	if suffix == "" {
		s.recordSideEffect(`TZ is set to ":", with which a program writes a date without a lookup of the time zone`)
		return
	}
	if !path.IsAbs(suffix) {
		suffix = "/" + suffix
	}
	if !slices.Contains(s.timeZones.pathSuffixes, suffix) {
		s.timeZones.pathSuffixes = append(s.timeZones.pathSuffixes, suffix)
	}
}

// HasTimeZone reports whether the command has started a program with TZ. For some values, C libraries other than glibc look up no file.
func (s *Session) HasTimeZone() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.timeZones.pathSuffixes) > 0
}
