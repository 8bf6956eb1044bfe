package userfiles

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"allstop/internal/base/filetree"
	"allstop/internal/store/workspace"
)

// linkScan is the state of the search for the links to which rules apply.
type linkScan struct {
	mutex sync.Mutex
	// startTime is that of the last scan.
	startTime monotonicTime
	// scanners has one element for each of Server.roots.
	scanners []*workspace.IgnoreScanner
}

// refreshAliases applies the rules and links that the project has had at some time since notBefore. Concurrent calls share one scan.
func (s *Server) refreshAliases(notBefore monotonicTime) {
	s.linkScan.mutex.Lock()
	defer s.linkScan.mutex.Unlock()
	if s.linkScan.startTime >= notBefore {
		return
	}
	s.linkScan.startTime = readClock()
	for index, root := range s.roots {
		node := s.findNode(root)
		s.scanLinks(node, s.linkScan.startTime)
		scan := s.linkScan.scanners[index].ScanRoots()
		s.scanLinkTargets(root, scan.LinkPaths)
		if access := node.getAccess(); access != nil && !access.hasRules() {
			s.scanNestedLinks(scan)
		}
	}
}

// scanLinkTargets calls scanLinks for the directories outside root to which linkPaths lead.
func (s *Server) scanLinkTargets(root string, linkPaths []string) {
	isScanned := map[string]bool{}
	for _, path := range linkPaths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			continue
		}
		if target, err := filepath.EvalSymlinks(path); err == nil && !filetree.IsWithin(target, root) && !isScanned[target] {
			if isScanned[target] = true; workspace.HasIgnoreFileAbove(target) {
				s.scanLinks(s.findNode(target), s.linkScan.startTime)
			}
		}
	}
}

// scanLinks calls addLinkAliases for the links below directory, unless no rule applies there. A command may name a target without its link.
func (s *Server) scanLinks(directory *pathNode, notBefore monotonicTime) {
	s.observeNode(directory, notBefore)
	access := directory.getAccess()
	if access == nil || !access.hasRules() || access.spellings[0].reason != "" {
		return
	}
	for _, entry := range directory.readNames().entries {
		if entry.IsDir() {
			s.scanLinks(directory.getChild(entry.Name()), notBefore)
		} else if entry.Type() == fs.ModeSymlink {
			s.addLinkAliases(directory.getChild(entry.Name()), access)
		}
	}
}

// scanNestedLinks is scanLinks for a root without rules, whose subdirectories may have some.
func (s *Server) scanNestedLinks(scan workspace.IgnoreScan) {
	if !scan.HasIgnoreFile {
		return
	}
	// The observation records the rules before a command can rewrite them.
	for _, directory := range scan.RuleDirectories {
		s.observeNode(s.findNode(directory), s.linkScan.startTime)
	}
	// An alias may give rules to the directory of a link that an earlier pass has skipped.
	for paths, previousCount := slices.Clone(scan.LinkPaths), 0; len(paths) != previousCount; {
		previousCount = len(paths)
		notBefore := readClock()
		paths = slices.DeleteFunc(paths, func(path string) bool {
			link := s.findNode(path)
			s.observeNode(link.parent, notBefore)
			access := link.parent.getAccess()
			if access == nil || !access.hasRules() {
				return false
			}
			s.addLinkAliases(link, access)
			return true
		})
	}
}
