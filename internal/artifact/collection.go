package artifact

import (
	"log/slog"
	"maps"
	"slices"
	"time"
)

// minCacheLifetime is how long after its last use a fetched copy of a running build is spared by ReclaimSpace.
const minCacheLifetime = 5 * time.Second

// collectGarbage removes the pins of expired builds, and the objects that lose their last pin.
// With includeOrphans it also removes files whose pins a crash lost.
func (s *store) collectGarbage(isExpired func(build uint64) bool, includeOrphans bool) {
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
	s.visitObjects(func(name digest, o *object) {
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
func (s *store) selectBuilds(matches func(build uint64) bool) (selected buildSet) {
	s.mutex.Lock()
	builds := slices.Collect(maps.Keys(s.pinLogs))
	s.mutex.Unlock()
	for _, build := range builds {
		if matches(build) {
			selected = selected.addBuilds(newBuildSet(build))
		}
	}
	return selected
}

// ReclaimSpace deletes the copies that no guarantee depends on: the unsynced ones of ended builds, and those
// that were fetched from a node that is still alive. Their pins stay until they expire.
func (s *Service) ReclaimSpace(hasEnded func(build uint64) bool) {
	view := s.remote.getView()
	ended := s.store.selectBuilds(hasEnded)
	haveAllEnded := memoizeSets(func(builds buildSet) bool { return builds.removeBuilds(ended).isEmpty() })
	isPending := map[digest]bool{}
	for _, pins := range s.pendingReplicas.Range {
		for _, replica := range pins.([]replicaPins) {
			isPending[replica.id.digest] = true
		}
	}
	s.store.visitObjects(func(name digest, o *object) {
		isReplica := slices.ContainsFunc(o.pins, func(p groupPins) bool { return !p.getBuilds(pinSynced).isEmpty() || !p.initiated.isEmpty() })
		// A file without pins may be a replica whose records were damaged.
		if o.copy == nil || isReplica || isPending[name] || len(o.pins) == 0 {
			return
		}
		isCached := o.copy.source != nil && view.isCurrent(o.copy.source) && time.Since(o.copy.verifiedTime) > minCacheLifetime
		if haveAllEnded(o.getBuilds(pinFetched)) || isCached && haveAllEnded(o.getBuilds(pinProduced)) {
			s.store.deleteCopyLocked(name, o)
			reclaimedBytes.Add(float64(o.size))
		}
	})
}
