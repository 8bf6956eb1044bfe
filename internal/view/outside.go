package view

import (
	"path"
	"slices"
	"unicode/utf8"

	"allstop/internal/pb"
)

// addOutsidePaths adds what the command has tried beside its roots, where the user may have other directories of the project.
func (s *Session) addOutsidePaths(accesses *pb.AccessList) {
	for _, root := range s.tree.Roots {
		// A directory such as /tmp belongs to no project.
		if parent := path.Dir(root); path.Dir(parent) != "/" {
			s.findEntry(parent).addOutsidePaths(accesses)
		}
	}
	for _, paths := range []*[]string{&accesses.OutsideTargets, &accesses.OutsideLookups} {
		slices.Sort(*paths)
		*paths = slices.Compact(*paths)
	}
}

func (e *entry) addOutsidePaths(accesses *pb.AccessList) {
	switch {
	case e == nil || e.zone == zoneTree || !utf8.ValidString(e.path):
		return
	case e.zone != zoneAncestor && (e.isWritten || e.isRelinked):
		accesses.OutsideTargets = append(accesses.OutsideTargets, e.path)
		return
	case e.zone == zonePrivate && e.isResolved:
		accesses.OutsideLookups = append(accesses.OutsideLookups, e.path)
	}
	for _, child := range e.children {
		child.addOutsidePaths(accesses)
	}
}
