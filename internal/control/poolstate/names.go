package poolstate

import "slices"

// ListUnknownNames returns those of names that belong to no user or group that has sent a request.
func (s *State) ListUnknownNames(names []string) []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(mergeNames(names), func(name string) bool {
		_, isKnown := slices.BinarySearch(s.knownNames, name)
		return isKnown
	})
}

// mergeNames returns a new sorted list without duplicates.
func mergeNames(lists ...[]string) []string {
	names := slices.Concat(lists...)
	slices.Sort(names)
	return slices.Compact(names)
}
