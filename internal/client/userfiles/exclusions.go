package userfiles

import (
	"path/filepath"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/client/exclusion"
)

// ReadRules makes tracker read the rules of roots and of the paths that jobs name. It must precede all commands, which may remove rules.
func ReadRules(tracker *exclusion.Tracker, roots []string, jobs ...JobConfig) {
	tracker.AddRoots(roots)
	namedPolicy := newPolicy(tracker.AddExternalPath)
	namedPolicy.handleSkippedDirectory = tracker.ReadDirectoryRules
	for _, job := range jobs {
		namedPolicy.revealNamedPaths(job)
	}
	tracker.Refresh()
}

// findExclusion returns why the path of node may not be sent, or "". An excluded directory that leads to the build directory or to an output
// can be entered, and passes its exclusion on to its entries.
func (s *Server) findExclusion(node *pathNode, isDirectory bool, parent *directoryAccess) (reason string) {
	switch {
	case parent.isPrivateName(node.getName()):
		return exclusion.PrivateReason
	case isDirectory && (node.isExpected.Load() || node.isOutput.Load() || filetree.IsWithin(s.buildDirectory, node.path)):
		return ""
	}
	return s.config.Exclusions.FindReason(parent.rules, node.path, isDirectory)
}

// CanSendFile reports whether the content of the file at the absolute path name may leave this machine.
func (s *Server) CanSendFile(name string) bool {
	_, fact := s.walkPath(s.top, name, readClock(), func(*pathNode, *pb.FileFact) {})
	return filepath.IsAbs(name) && fact.GetKind() == pb.FileKind_FILE_KIND_REGULAR
}
