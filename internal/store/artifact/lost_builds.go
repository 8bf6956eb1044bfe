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
