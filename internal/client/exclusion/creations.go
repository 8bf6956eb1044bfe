package exclusion

import (
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"allstop/internal/base/filestamp"
)

// creationWatcher learns from the kernel which entries are added to the directories in which a rule can match, or that are excluded.
// An excluded file may be removed again before any walk has found it. It is safe for concurrent use, and does nothing if it is nil.
type creationWatcher struct {
	rules *Rules

	// mutex may be taken after that of the walker, and before that of rules.
	mutex    sync.Mutex
	notifier notifier
	// directories maps watch descriptors to paths. It is nil, and notifier is not open, before the first watch.
	directories map[int]string
	// isIncomplete is set once a directory could not be watched.
	isIncomplete, isClosed bool
	// hasExcludedEntry and hasChangedExcludedTree are the pending results of pollExcludedEntries and pollExcludedTrees.
	hasExcludedEntry, hasChangedExcludedTree bool
}

// mayHaveExcludedEntries reports whether a path below the directory of s can be excluded.
func (s *Scope) mayHaveExcludedEntries() bool {
	return s.reason != "" || s.own.MayExcludeBelow(s.path) || s.linked.MayExcludeBelow(s.path)
}

// watchDirectory must precede the listing of the directory of scope.
func (c *creationWatcher) watchDirectory(scope *Scope) {
	if c != nil && scope.mayHaveExcludedEntries() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addWatch(scope.path)
	}
}

// addWatch returns false if directory has no watch. It does not report the client's own directories.
func (c *creationWatcher) addWatch(directory string) (isWatched bool) {
	if c.isClosed || isStatePath(directory) {
		return false
	}
	if c.directories == nil {
		c.notifier, c.directories = newNotifier(), map[int]string{}
		go c.handleEventsUntilClosed()
	}
	if len(c.directories) >= maxWatchedPathCount {
		c.isIncomplete = true
		return false
	}
	descriptor, err := c.notifier.addDirectoryWatch(directory)
	if err != nil {
		// A watch needs the same permission as a listing, and readListing excludes a directory without that.
		c.isIncomplete = c.isIncomplete || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, fs.ErrPermission)
		return false
	}
	c.directories[descriptor] = directory
	return true
}

// handleEventsUntilClosed gives each new directory its watch at once, and keeps the kernel's queue from overflowing.
func (c *creationWatcher) handleEventsUntilClosed() {
	for c.notifier.waitForEvents() {
		c.mutex.Lock()
		c.handleEvents()
		c.mutex.Unlock()
	}
}

func (c *creationWatcher) handleEvents() {
	if c.directories == nil || c.isClosed {
		return
	}
	w := c.rules.newWalk()
	isComplete := c.notifier.readEvents(func(e event) {
		if directory, exists := c.directories[e.descriptor]; exists && e.isWatchRemoved {
			delete(c.directories, e.descriptor)
		} else if exists && e.name != "" {
			c.handleNewEntry(w, path.Join(directory, e.name), e.isDirectory)
		}
	})
	if !isComplete {
		// The lost events may be those of directories, which then have no watch.
		c.isIncomplete, c.hasChangedExcludedTree = true, true
	}
}

func (c *creationWatcher) handleNewEntry(w *walk, name string, isDirectory bool) {
	baseName := path.Base(name)
	// The client writes its state, Ninja's logs, and a temporary file beside each download.
	if isStatePath(name) || isNinjaLog(baseName) || strings.HasPrefix(baseName, stateDirectory+"-") || baseName == ".git" {
		return
	}
	// A directory that is already gone does not count, or else scheduling would decide whether an ordinary temporary one taints a build.
	isWatched := isDirectory && w.findScope(name).mayHaveExcludedEntries() && c.addWatch(name)
	if w.FindReason(w.findScope(path.Dir(name)), name, isDirectory) != "" {
		c.hasExcludedEntry = c.hasExcludedEntry || baseName != ignoreFileName && (!isWatched || hasChangedSinceBirth(name))
		c.hasChangedExcludedTree = c.hasChangedExcludedTree || baseName == ignoreFileName || !filestamp.ReadStamp(name).IsRegular()
	}
	if !isWatched {
		return
	}
	entries, err := readDirectory(name)
	c.hasExcludedEntry = c.hasExcludedEntry || err != nil
	for _, entry := range entries {
		c.handleNewEntry(w, path.Join(name, entry.Name()), entry.IsDir())
	}
}

// hasChangedSinceBirth is true if the file system does not record when name was created.
func hasChangedSinceBirth(name string) bool {
	birthNs := readBirthNs(name)
	return birthNs == 0 || birthNs != filestamp.ReadStamp(name).ModifiedNs
}

// pollExcludedEntries reports whether an excluded entry may have been created since the last call. A missing watch or a lost event counts as one.
func (c *creationWatcher) pollExcludedEntries() (hasEntry bool) {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handleEvents()
	hasEntry, c.hasExcludedEntry = c.hasExcludedEntry, false
	return hasEntry || c.isIncomplete
}

// pollExcludedTrees reports whether an excluded directory may have got a link or a rule since the last call.
func (c *creationWatcher) pollExcludedTrees() (hasChanged bool) {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handleEvents()
	hasChanged, c.hasChangedExcludedTree = c.hasChangedExcludedTree, false
	return hasChanged
}

func (c *creationWatcher) close() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories != nil && !c.isClosed {
		_ = c.notifier.Close()
	}
	c.isClosed = true
}
