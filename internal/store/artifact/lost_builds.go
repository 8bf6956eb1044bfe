package artifact

import "allstop/internal/base/ids"

// GetLastBuild returns the highest id of a build that has pins here, or 0.
func (s *Service) GetLastBuild() (lastBuild ids.Build) {
	for build := range s.store.selectBuilds(func(ids.Build) bool { return true }).iterateBuilds() {
		lastBuild = max(lastBuild, build)
	}
	return lastBuild
}

// DiscardBuildsAfter durably removes the pins of the builds after lastBuild, and the copies that have no others.
func (s *Service) DiscardBuildsAfter(lastBuild ids.Build) error {
	s.store.collectGarbage(func(build ids.Build) bool { return build > lastBuild }, false)
	return s.store.disk.syncPath(s.store.disk.pinDirectory)
}

// HasAnyArtifact reports whether the store has a record of an artifact with one of digests.
func (s *Service) HasAnyArtifact(digests [][]byte) (found bool) {
	isListed := map[string]bool{}
	for _, name := range digests {
		isListed[string(name)] = true
	}
	s.store.visitObjects(func(name digest, _ *object) { found = found || isListed[string(name[:])] })
	return found
}
