package artifact

import (
	"cmp"
	"slices"
	"time"

	"allstop/internal/base/ids"
)

const (
	evictionInterval = 500 * time.Millisecond
	// freeSpaceFactor times the size of the unsynced copies of ended builds must be free. They therefore take
	// at most a quarter of the space that nothing else needs.
	freeSpaceFactor = 3
	// minCacheLifetime is how long after its last use a fetched copy of a running build is exempt from ReclaimSpace.
	minCacheLifetime = 5 * time.Second
)

// evictor bounds the copies that only save a later build an upload or a fetch, long before the disk is short.
type evictor struct {
	service *Service
	// ended and evictableSize are as of the last pass. Only the end of a build or a handover adds evictable copies.
	ended         buildSet
	evictableSize int64
}

// evictCopies deletes the copies whose last use was in the oldest builds, until the others leave enough space.
func (e *evictor) evictCopies() {
	s := e.service
	ended := s.store.selectBuilds(s.pool.HasBuildEnded)
	if s.hasSpace == nil || !s.hasNewHandover.Swap(false) && ended == e.ended && (e.evictableSize == 0 || s.hasSpace(freeSpaceFactor*e.evictableSize, false)) {
		return
	}
	type candidate struct {
		name      digest
		size      int64
		lastBuild ids.Build
	}
	var candidates []candidate
	isEvictable := s.newEvictionFilter(ended, false)
	e.ended, e.evictableSize = ended, 0
	s.store.visitObjects(func(name digest, o *object) {
		if isEvictable(name, o) {
			candidates = append(candidates, candidate{name, o.size, o.getBuilds(pinFetched).getNewestBuild()})
			e.evictableSize += o.size
		}
	})
	if s.hasSpace(freeSpaceFactor*e.evictableSize, false) {
		return
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.lastBuild, b.lastBuild) })
	for ; len(candidates) > 0 && !s.hasSpace(freeSpaceFactor*e.evictableSize, false); candidates = candidates[1:] {
		oldest := candidates[0]
		e.evictableSize -= oldest.size
		s.store.changeObject(oldest.name, func(o *object) { s.store.evictIf(isEvictable, oldest.name, o) })
	}
}

// ReclaimSpace deletes all copies that no guarantee depends on: the unsynced ones of ended builds, and those
// that were fetched from a node that is still alive. Their pins stay until they expire.
func (s *Service) ReclaimSpace(hasEnded func(build ids.Build) bool) {
	isEvictable := s.newEvictionFilter(s.store.selectBuilds(hasEnded), true)
	s.store.changeObjects(func(name digest, o *object) { s.store.evictIf(isEvictable, name, o) })
}

// evictionFilter is called with the object locked.
type evictionFilter = func(digest, *object) bool

func (s *store) evictIf(isEvictable evictionFilter, name digest, o *object) {
	if isEvictable(name, o) {
		s.deleteCopyLocked(name, o)
		reclaimedBytes.Add(float64(o.size))
	}
}

// listPendingDigests returns the artifacts of the Persist requests in progress.
func (s *Service) listPendingDigests() map[digest]bool {
	isPending := map[digest]bool{}
	for _, pins := range s.pendingReplicas.Range {
		for _, replica := range pins.([]replicaPins) {
			isPending[replica.id.digest] = true
		}
	}
	return isPending
}

// newEvictionFilter accepts the unsynced copies that only ended builds pin. With includesFetched it also accepts
// the copies that running builds can fetch again.
func (s *Service) newEvictionFilter(ended buildSet, includesFetched bool) evictionFilter {
	view := s.remote.getView()
	haveAllEnded := memoizeSets(func(builds buildSet) bool { return builds.removeBuilds(ended).isEmpty() })
	isPending := s.listPendingDigests()
	return func(name digest, o *object) bool {
		isReplica := slices.ContainsFunc(o.pins, func(p groupPins) bool {
			return !p.removeReleasedBuilds(p.getBuilds(pinSynced), ended).isEmpty() || !p.removeReleasedBuilds(p.initiated, ended).isEmpty()
		})
		// A file without pins may be a replica whose records were damaged.
		if o.copy == nil || isReplica || isPending[name] || len(o.pins) == 0 {
			return false
		}
		isCached := includesFetched && o.copy.source != nil && view.isCurrent(o.copy.source) && time.Since(o.copy.verifiedTime) > minCacheLifetime
		return haveAllEnded(o.getBuilds(pinFetched)) || isCached && haveAllEnded(o.getBuilds(pinProduced))
	}
}
