package artifact

import (
	"log/slog"
	"maps"
	"slices"
)

// collectGarbage removes the pins of expired builds, and the objects that lose their last pin.
// With includeOrphans it also removes files whose pins a crash lost.
func (s *store) collectGarbage(isExpired func(build uint64) bool, includeOrphans bool) {
	s.mutex.Lock()
	builds := slices.Collect(maps.Keys(s.pinLogs))
	s.mutex.Unlock()
	expired := map[uint64]bool{}
	for _, build := range builds {
		if isExpired(build) {
			expired[build] = true
		}
	}
	if len(expired) == 0 && !includeOrphans {
		return
	}
	// The logs go first: a pin that is added meanwhile creates a new log, which the next call finds.
	for build := range expired {
		if err := removeFile(s.getPinLog(build).path); err != nil {
			slog.Error("cannot delete expired pins", "error", err)
		}
		s.mutex.Lock()
		delete(s.pinLogs, build)
		s.mutex.Unlock()
	}
	s.visitObjects(func(name digest, o *object) {
		isOrphan := len(o.pins) == 0
		o.pins = slices.DeleteFunc(o.pins, func(p pin) bool { return expired[p.build] })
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
