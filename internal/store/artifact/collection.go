package artifact

import (
	"log/slog"
	"maps"
	"slices"

	"allstop/internal/base/ids"
)

// collectGarbage removes the pins of expired builds, and the objects that lose their last pin.
// With includeOrphans it also removes files whose pins a crash lost.
func (s *store) collectGarbage(isExpired func(build ids.Build) bool, includeOrphans bool) {
	expired := s.selectBuilds(isExpired)
	if expired.isEmpty() && !includeOrphans {
		return
	}
	// The logs go first: a pin that is added meanwhile creates a new log, which the next call finds.
	for build := range expired.iterateBuilds() {
		if err := removeFile(s.getPinLog(build).path); err != nil {
			slog.Error("cannot delete expired pins", "error", err)
		}
		s.mutex.Lock()
		delete(s.pinLogs, build)
		s.mutex.Unlock()
	}
	removeExpired := memoizeSets(func(builds buildSet) buildSet { return builds.removeBuilds(expired) })
	s.changeObjects(func(name digest, o *object) {
		isOrphan := len(o.pins) == 0
		for index := range o.pins {
			o.pins[index].replaceSets(removeExpired)
		}
		o.pins = slices.DeleteFunc(o.pins, func(p groupPins) bool { return p.getBuilds(pinFetched).isEmpty() })
		if len(o.pins) > 0 || isOrphan && !includeOrphans {
			return
		}
		if o.copy != nil {
			s.deleteCopyLocked(name, o)
			collectedBytes.Add(float64(o.size))
		}
		delete(s.partitions[name[0]].objects, name)
	})
}

// selectBuilds returns the builds that have pins and satisfy matches.
func (s *store) selectBuilds(matches func(build ids.Build) bool) buildSet {
	s.mutex.Lock()
	builds := slices.Collect(maps.Keys(s.pinLogs))
	s.mutex.Unlock()
	return collectBuilds(slices.DeleteFunc(builds, func(build ids.Build) bool { return !matches(build) }))
}
