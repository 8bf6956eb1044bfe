package workspace

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/filestamp"
)

// HasIgnoreFileAbove reports whether the absolute path or one of its ancestors is a directory with an .allstopignore.
func HasIgnoreFileAbove(path string) bool {
	if _, err := os.Lstat(filepath.Join(path, allstopIgnoreName)); err == nil {
		return true
	}
	return path != filepath.Dir(path) && HasIgnoreFileAbove(filepath.Dir(path))
}

// IgnoreScan describes the directories below the roots of an IgnoreScanner, except .git. It is immutable.
type IgnoreScan struct {
	HasIgnoreFile bool
	LinkPaths     []string
	// RuleDirectories are the directories with an .allstopignore.
	RuleDirectories []string
}

// ReachesIgnoreFile reports whether the scan has found an .allstopignore, or a link into a directory to which one applies.
func (s IgnoreScan) ReachesIgnoreFile() bool {
	return s.HasIgnoreFile || slices.ContainsFunc(s.LinkPaths, func(path string) bool {
		target, err := filepath.EvalSymlinks(path)
		return err == nil && HasIgnoreFileAbove(target)
	})
}

// IgnoreScanner finds .allstopignore files and links. It reads a directory again only if its stamp has changed.
// It is safe for concurrent use.
type IgnoreScanner struct {
	mutex    sync.Mutex
	roots    []*scannedDirectory
	scan     IgnoreScan
	scanTime time.Time
}

// scannedDirectory holds the relevant entries that the directory path has while it has stamp.
type scannedDirectory struct {
	IgnoreScan
	path string
	// stamp is zero if the next scan must read the directory.
	stamp    filestamp.Stamp
	children map[string]*scannedDirectory
}

// NewIgnoreScanner returns a scanner of the directories roots, which may be links.
func NewIgnoreScanner(roots ...string) *IgnoreScanner {
	scanner := &IgnoreScanner{}
	for _, root := range roots {
		scanner.roots = append(scanner.roots, &scannedDirectory{path: root + "/"})
	}
	return scanner
}

// ScanRoots returns the result of a scan that has started after the call. Concurrent calls share one.
func (s *IgnoreScanner) ScanRoots() IgnoreScan {
	callTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.scanTime.After(callTime) {
		s.scan, s.scanTime = IgnoreScan{}, time.Now()
		for _, root := range s.roots {
			root.collectEntries(&s.scan)
		}
		slices.Sort(s.scan.LinkPaths)
	}
	return s.scan
}

func (d *scannedDirectory) collectEntries(scan *IgnoreScan) {
	if stamp := filestamp.ReadStamp(d.path); stamp != d.stamp || !stamp.Exists() {
		d.readEntries(stamp)
	}
	scan.HasIgnoreFile, scan.LinkPaths = scan.HasIgnoreFile || d.HasIgnoreFile, append(scan.LinkPaths, d.LinkPaths...)
	if d.HasIgnoreFile {
		scan.RuleDirectories = append(scan.RuleDirectories, d.path)
	}
	for _, child := range d.children {
		child.collectEntries(scan)
	}
}

func (d *scannedDirectory) readEntries(stamp filestamp.Stamp) {
	previousChildren, isRacy := d.children, stamp.IsRacy()
	entries, err := os.ReadDir(d.path)
	if *d = (scannedDirectory{path: d.path, children: map[string]*scannedDirectory{}}); err == nil && !isRacy {
		d.stamp = stamp
	}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case name == allstopIgnoreName:
			d.HasIgnoreFile = true
		case entry.Type() == fs.ModeSymlink:
			d.LinkPaths = append(d.LinkPaths, filepath.Join(d.path, name))
		case entry.IsDir() && name != ".git":
			if d.children[name] = previousChildren[name]; d.children[name] == nil {
				d.children[name] = &scannedDirectory{path: filepath.Join(d.path, name)}
			}
		}
	}
}
