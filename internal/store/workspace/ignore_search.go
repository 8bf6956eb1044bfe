package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
)

// HasIgnoreFileAbove reports whether the absolute path or one of its ancestors is a directory with an .allstopignore.
func HasIgnoreFileAbove(path string) bool {
	if _, err := os.Lstat(filepath.Join(path, allstopIgnoreName)); err == nil {
		return true
	}
	return path != filepath.Dir(path) && HasIgnoreFileAbove(filepath.Dir(path))
}

// maxLinkedEntryCount bounds the directories and links that a scan visits outside its roots.
const maxLinkedEntryCount = 100_000

// rootEntryLimit is the entryLimit of the directories below a root, which are all visited.
const rootEntryLimit = math.MaxInt

// IgnoreScan describes the directories below the roots of an IgnoreScanner and all to which their links lead, except .git. It is immutable.
type IgnoreScan struct {
	// LinkPaths also has the links through which another one resolves. No path has a link among its ancestors.
	LinkPaths []string
	// Directories are those that the scan has entered.
	Directories []string
	// RuleDirectories are the directories with an .allstopignore, including those above a root, a link or its target.
	RuleDirectories []string
	// SearchedRuleDirectories are those of RuleDirectories below which LinkPaths has all links.
	SearchedRuleDirectories []string
	// Err is set if the scan may have missed a rule or a link.
	Err error
	// IsFinal is set if all later scans return the same Err.
	IsFinal bool
}

// ReachesIgnoreFile reports whether the scan has found an .allstopignore, or may have missed one.
func (s IgnoreScan) ReachesIgnoreFile() bool { return len(s.RuleDirectories) > 0 || s.Err != nil }

// IgnoreScanner finds .allstopignore files and links. It reads a directory again only if its stamp has changed.
// It is safe for concurrent use.
type IgnoreScanner struct {
	// LinkedEntryLimit defaults to maxLinkedEntryCount. It must not change during a scan.
	LinkedEntryLimit int
	// ExcludesTree, unless nil, reports whether all below a directory, or below the target of a link, is excluded.
	// Outside the roots, a lack of permission to list such a tree does not make a scan fail.
	ExcludesTree func(path string, isLink bool) bool

	// externalPaths is a set.
	externalPaths sync.Map

	mutex       sync.Mutex
	roots       []string
	directories map[string]*scannedDirectory
	// hasExceededLimit makes scan final, since each further one would visit as many entries.
	hasExceededLimit bool
	// checksDirectories is set once a scan has exceeded the limit. Until then, a call of ExcludesTree for each directory is unnecessary.
	checksDirectories bool
	// searchedTrees is the set of excluded trees and external paths whose links a scan has returned.
	searchedTrees map[string]bool

	// The remaining fields belong to the last scan.
	scan          IgnoreScan
	scanTime      time.Time
	scanID        int
	entryCount    int
	pendingLinks  []scannedLink
	excludedTrees []string
	resolvedPaths map[string]resolvedPath
}

// scannedDirectory holds the relevant entries that a directory has while it has stamp.
type scannedDirectory struct {
	// stamp is zero if the next scan must read the directory.
	stamp         filestamp.Stamp
	scanID        int
	hasIgnoreFile bool
	links         []scannedLink
	childPaths    []string
}

type scannedLink struct{ path, text string }

// resolvedPath is the result of a lookup. path has no link, and is empty if the lookup fails.
type resolvedPath struct {
	path        string
	isDirectory bool
}

// NewIgnoreScanner returns a scanner of the directories roots, which are absolute and may be links.
func NewIgnoreScanner(roots ...string) *IgnoreScanner {
	return &IgnoreScanner{
		LinkedEntryLimit: maxLinkedEntryCount, roots: roots, directories: map[string]*scannedDirectory{}, resolvedPaths: map[string]resolvedPath{},
		searchedTrees: map[string]bool{},
	}
}

// AddExternalPath makes later scans treat the absolute path as the target of a link.
func (s *IgnoreScanner) AddExternalPath(path string) { s.externalPaths.Store(path, nil) }

// ScanRoots returns the result of a scan that has started after the call. Concurrent calls share one.
func (s *IgnoreScanner) ScanRoots() IgnoreScan {
	callTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scanTime.After(callTime) || s.hasExceededLimit {
		return s.scan
	}
	s.scanAllTrees()
	if s.hasExceededLimit && !s.checksDirectories && s.ExcludesTree != nil && len(s.scan.RuleDirectories) > 0 {
		s.hasExceededLimit, s.checksDirectories = false, true
		clear(s.searchedTrees)
		s.scanAllTrees()
	}
	s.scan.IsFinal = s.hasExceededLimit
	maps.DeleteFunc(s.directories, func(_ string, directory *scannedDirectory) bool { return directory.scanID != s.scanID })
	return s.scan
}

func (s *IgnoreScanner) scanAllTrees() {
	s.scan, s.scanTime, s.scanID, s.entryCount, s.excludedTrees = IgnoreScan{}, time.Now(), s.scanID+1, 0, nil
	clear(s.resolvedPaths)
	for _, root := range s.roots {
		if target := s.resolvePath("", root); target.isDirectory {
			s.collectEntries(target.path, rootEntryLimit, false)
		}
	}
	entryLimit := s.entryCount + s.LinkedEntryLimit
	for path := range s.externalPaths.Range {
		if target := s.resolvePath("", path.(string)); target.isDirectory && !s.isSearchedAndExcluded(target.path) {
			s.scanTree(path.(string), target, entryLimit)
			if s.scan.Err == nil && s.isScanned(target.path) {
				s.searchedTrees[target.path] = true
			}
		}
	}
	s.resolvePendingLinks(entryLimit, func(linkPath string, target resolvedPath) {
		if s.excludesTree(linkPath, true) || s.checksDirectories && s.excludesTree(filepath.Dir(linkPath), false) {
			s.excludedTrees = append(s.excludedTrees, target.path)
		} else {
			s.scanTree(linkPath, target, entryLimit)
		}
	})
	if !s.hasExceededLimit {
		s.scanExcludedTrees()
	}
}

// resolvePendingLinks empties pendingLinks, and calls followLink for those that lead to a new directory until entryCount exceeds entryLimit.
func (s *IgnoreScanner) resolvePendingLinks(entryLimit int, followLink func(linkPath string, target resolvedPath)) {
	for index := 0; index < len(s.pendingLinks) && s.entryCount <= entryLimit; index++ {
		link := s.pendingLinks[index]
		if target := s.resolveLink(link); target.isDirectory && !s.isScanned(target.path) {
			followLink(link.path, target)
		}
	}
	s.pendingLinks = s.pendingLinks[:0]
}

// scanExcludedTrees gives each of excludedTrees its own limit. A rule may exclude a link that leads out of such a tree.
// A tree may be excluded because it is large or slow, so only one with an .allstopignore in or above its top directory is entered.
// It is entered again only while that directory itself is not excluded, as when it contains the build directory.
func (s *IgnoreScanner) scanExcludedTrees() {
	scanErr := s.scan.Err
	for _, path := range s.excludedTrees {
		if s.isScanned(path) || !HasIgnoreFileAbove(path) || s.isSearchedAndExcluded(path) {
			continue
		}
		entryLimit := s.entryCount + s.LinkedEntryLimit
		s.collectEntries(path, entryLimit, false)
		s.resolvePendingLinks(entryLimit, func(_ string, target resolvedPath) { s.collectEntries(target.path, entryLimit, false) })
		if s.checkEntryLimit(path, entryLimit); s.hasExceededLimit {
			// ScanRoots must not repeat this scan: a second pass could skip the link to path and lose the error.
			s.checksDirectories = true
			return
		}
		s.searchedTrees[path] = true
	}
	s.scan.Err = scanErr
}

// isSearchedAndExcluded reports whether a scan has entered the tree at path, and its top directory is excluded now.
func (s *IgnoreScanner) isSearchedAndExcluded(path string) bool {
	return s.searchedTrees[path] && s.excludesTree(path, false)
}

func (s *IgnoreScanner) isScanned(path string) bool {
	directory := s.directories[path]
	return directory != nil && directory.scanID == s.scanID
}

func (s *IgnoreScanner) excludesTree(path string, isLink bool) bool {
	return s.ExcludesTree != nil && s.ExcludesTree(path, isLink)
}

// scanTree scans target, to which path resolves, until entryCount exceeds entryLimit.
func (s *IgnoreScanner) scanTree(path string, target resolvedPath, entryLimit int) {
	if !target.isDirectory || s.hasExceededLimit {
		return
	}
	s.collectEntries(target.path, entryLimit, s.checksDirectories)
	s.checkEntryLimit(path, entryLimit)
}

// checkEntryLimit fails the scan if entryCount exceeds entryLimit after the search of path.
func (s *IgnoreScanner) checkEntryLimit(path string, entryLimit int) {
	if s.hasExceededLimit = s.entryCount > entryLimit; s.hasExceededLimit {
		s.scan.Err = fmt.Errorf("%q exceeds the limit of %d directories and links outside the project", path, s.LinkedEntryLimit)
	}
}

// collectEntries scans the directory path recursively. With defersExcluded, it adds excluded directories to excludedTrees instead.
func (s *IgnoreScanner) collectEntries(path string, entryLimit int, defersExcluded bool) {
	// The kernel's file systems cannot hold an .allstopignore.
	if s.entryCount > entryLimit || s.isScanned(path) || filetree.IsWithin(path, "/proc") || filetree.IsWithin(path, "/sys") {
		return
	}
	if defersExcluded && s.excludesTree(path, false) {
		s.excludedTrees = append(s.excludedTrees, path)
		return
	}
	directory := s.directories[path]
	if stamp := filestamp.ReadStamp(path); directory == nil || stamp != directory.stamp || !stamp.Exists() {
		directory = s.readEntries(path, stamp, entryLimit == rootEntryLimit)
		s.directories[path] = directory
	}
	directory.scanID, s.entryCount, s.pendingLinks = s.scanID, s.entryCount+1+len(directory.links), append(s.pendingLinks, directory.links...)
	s.scan.Directories = append(s.scan.Directories, path)
	if directory.hasIgnoreFile {
		s.scan.SearchedRuleDirectories = append(s.scan.SearchedRuleDirectories, path)
		s.scan.RuleDirectories = append(s.scan.RuleDirectories, path)
	}
	for _, childPath := range directory.childPaths {
		s.collectEntries(childPath, entryLimit, defersExcluded)
	}
}

func (s *IgnoreScanner) readEntries(path string, stamp filestamp.Stamp, isInRoot bool) *scannedDirectory {
	directory, isRacy := &scannedDirectory{}, stamp.IsRacy()
	entries, err := os.ReadDir(path)
	if err == nil && !isRacy {
		directory.stamp = stamp
	}
	if !errors.Is(err, fs.ErrPermission) {
		s.recordLookupError(err)
	} else if _, lookupErr := os.Lstat(path + "/."); lookupErr == nil && (isInRoot || !s.excludesTree(path, false)) {
		// With search permission, commands can use the entries that the scan cannot list.
		s.scan.Err = err
	}
	for _, entry := range entries {
		name := entry.Name()
		switch {
		case name == allstopIgnoreName:
			directory.hasIgnoreFile = true
		case entry.Type() == fs.ModeSymlink:
			link, isRead := s.readLink(filepath.Join(path, name))
			if isRead {
				directory.links = append(directory.links, link)
			} else {
				directory.stamp = filestamp.Stamp{}
			}
		case entry.IsDir() && name != ".git":
			directory.childPaths = append(directory.childPaths, filepath.Join(path, name))
		}
	}
	return directory
}

// recordLookupError sets scan.Err, unless err is nil or shows that no command of the user can resolve the path either.
func (s *IgnoreScanner) recordLookupError(err error) {
	// EINVAL is from a link that has just been replaced.
	definiteErrors := []error{nil, fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.ENAMETOOLONG, syscall.ELOOP, syscall.EINVAL}
	if !slices.ContainsFunc(definiteErrors, func(target error) bool { return errors.Is(err, target) }) {
		s.scan.Err = err
	}
}

func (s *IgnoreScanner) readLink(path string) (link scannedLink, isRead bool) {
	text, err := os.Readlink(path)
	s.recordLookupError(err)
	return scannedLink{path, text}, err == nil
}

// resolvePath is filepath.EvalSymlinks from directory, which has no link. It records the links and rules that it passes.
func (s *IgnoreScanner) resolvePath(directory, path string) resolvedPath {
	if volume := filepath.VolumeName(path); filepath.IsAbs(path) {
		directory, path = volume+string(filepath.Separator), path[len(volume):]
	}
	resolved := resolvedPath{directory, true}
	for name := range strings.SplitSeq(filepath.ToSlash(path), "/") {
		if !resolved.isDirectory {
			return resolvedPath{}
		}
		resolved = s.resolveEntry(filepath.Join(resolved.path, name))
	}
	return resolved
}

// resolveEntry is resolvePath for a path without a link among its ancestors.
func (s *IgnoreScanner) resolveEntry(path string) resolvedPath {
	resolved, isKnown := s.resolvedPaths[path]
	if isKnown {
		return resolved
	}
	switch info, err := os.Lstat(path); {
	case err != nil:
		s.recordLookupError(err)
	case info.Mode().Type() == fs.ModeSymlink:
		if link, isRead := s.readLink(path); isRead {
			return s.resolveLink(link)
		}
	default:
		if resolved = (resolvedPath{path, info.IsDir()}); info.IsDir() {
			_, err := os.Lstat(filepath.Join(path, allstopIgnoreName))
			if s.recordLookupError(err); err == nil {
				s.scan.RuleDirectories = append(s.scan.RuleDirectories, path)
			}
		}
	}
	s.resolvedPaths[path] = resolved
	return resolved
}

func (s *IgnoreScanner) resolveLink(link scannedLink) resolvedPath {
	resolved, isKnown := s.resolvedPaths[link.path]
	if !isKnown {
		// A cycle of links finds this failed lookup.
		s.resolvedPaths[link.path], s.scan.LinkPaths = resolvedPath{}, append(s.scan.LinkPaths, link.path)
		resolved = s.resolvePath(filepath.Dir(link.path), link.text)
		s.resolvedPaths[link.path] = resolved
	}
	return resolved
}
