package userfiles

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"allstop/internal/base/pb"
	"allstop/internal/store/workspace"
)

// linkScan is the state of the search for the links to which rules apply.
type linkScan struct {
	mutex sync.Mutex
	// startTime is that of the last scan.
	startTime monotonicTime
	scanner   *workspace.IgnoreScanner
	// err is nil unless the last scan was incomplete. Any file may then be the target of an excluded link.
	err atomic.Pointer[error]
	// directories is the set of IgnoreScan.Directories of all scans, since only one scan enters an excluded tree.
	directories sync.Map

	// aliasMutex serializes the changes of pathNode.alias, which aliasVersion counts. No other lock is taken after it.
	aliasMutex   sync.Mutex
	aliasVersion int
}

func (l *linkScan) getError() error {
	if err := l.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (l *linkScan) getAliasVersion() int {
	l.aliasMutex.Lock()
	defer l.aliasMutex.Unlock()
	return l.aliasVersion
}

// addNamedPath extends later scans to the path name, which a command names, if it is outside the project and has rules.
func (s *Server) addNamedPath(name string) {
	if !isWithinRoots(name, s.roots) && workspace.HasIgnoreFileAbove(name) {
		s.linkScan.scanner.AddExternalPath(name)
	}
}

// excludesTree implements workspace.IgnoreScanner.ExcludesTree. It needs linkScan.mutex.
func (s *Server) excludesTree(path string, isLink bool) bool {
	node := s.findNode(path)
	if !isLink {
		return s.observeNode(node, s.linkScan.startTime).Kind != pb.FileKind_FILE_KIND_DIRECTORY
	}
	s.observeNode(node.parent, s.linkScan.startTime)
	parent := node.parent.getAccess()
	// A link in an excluded directory does not exclude its target.
	return parent != nil && !parent.isExcluded() && s.findExclusion(node, true, parent) == ignoredReason
}

// refreshAliases applies the rules and links that the project has had at some time since notBefore. Concurrent calls share one scan.
func (s *Server) refreshAliases(notBefore monotonicTime) {
	s.linkScan.mutex.Lock()
	defer s.linkScan.mutex.Unlock()
	if s.linkScan.startTime >= notBefore {
		return
	}
	s.linkScan.startTime = readClock()
	scan := s.linkScan.scanner.ScanRoots()
	for _, directory := range scan.Directories {
		s.linkScan.directories.LoadOrStore(directory, nil)
	}
	if scan.ReachesIgnoreFile() {
		s.hasFoundRules.Store(true)
	}
	// The observation records the rules before a command can rewrite them.
	for _, directory := range slices.Concat(s.roots, scan.RuleDirectories) {
		s.observeNode(s.findNode(directory), s.linkScan.startTime)
	}
	if scan.Err != nil {
		s.linkScan.err.Store(new(fmt.Errorf("the search for links that an .allstopignore excludes is incomplete: %w", scan.Err)))
	}
	// A command may remove a link before the next complete scan.
	if s.HasFoundRules() && !scan.IsFinal {
		s.scanLinks(scan)
	}
	if scan.Err != nil {
		return
	}
	for _, directory := range scan.SearchedRuleDirectories {
		s.findNode(directory).isLinkScanned.Store(true)
	}
	s.linkScan.err.Store(nil)
}

// scanLinks calls addLinkAliases for each of scan.LinkPaths to which a rule applies. A command may name a target without its link.
func (s *Server) scanLinks(scan workspace.IgnoreScan) {
	// An alias may give rules to the directory of a link that the pass has already visited.
	for previousVersion := -1; previousVersion != s.linkScan.getAliasVersion(); {
		previousVersion = s.linkScan.getAliasVersion()
		notBefore, excludedRules := readClock(), newExcludedTreeRules(scan.RuleDirectories)
		for _, path := range scan.LinkPaths {
			link := s.findNode(path)
			s.observeNode(link.parent, notBefore)
			for _, access := range []*directoryAccess{link.parent.getAccess(), excludedRules.findLinkAccess(link)} {
				if access != nil && access.hasRules() {
					s.addLinkAliases(link, access)
				}
			}
		}
	}
}
