package exclusion

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/store/workspace"
)

// walker is the state that the calls of Rules.Refresh share.
type walker struct {
	mutex     sync.Mutex
	startTime time.Time
	listings  map[string]listing
	// searchedPaths are the external paths without rules below which nested ones have been sought.
	searchedPaths pathList
	// deepVersion is Rules.version at the start of the last pass that has entered the excluded directories.
	deepVersion int64
}

// listing holds the subdirectories and links of a directory. It is valid while that has stamp and scope.
type listing struct {
	stamp                                   filestamp.Stamp
	scope                                   *Scope
	directories, excludedDirectories, links []string
	// isUsed is as in visitDirectory.
	isUsed bool
}

// walk reads each directory and link once. It is not safe for concurrent use.
type walk struct {
	*Rules
	knownScopes map[string]*Scope
	realPaths   map[string]string
	isVisited   map[string]bool
	// entersExcluded makes it seek rules and links in excluded directories too, since a further rule must not release their targets.
	entersExcluded bool
}

func (r *Rules) newWalk() *walk {
	return &walk{Rules: r, knownScopes: map[string]*Scope{}, realPaths: map[string]string{}, isVisited: map[string]bool{}}
}

// AddRoots adds directories of the project, which may have links. The first of all is the build directory.
func (r *Rules) AddRoots(roots []string) {
	for _, root := range roots {
		r.roots.addPath(r.newWalk().resolvePath("/", root))
	}
}

// AddExternalPath makes later walks cover a path that the project names or links to.
func (r *Rules) AddExternalPath(name string) {
	if !r.isInProject(name) {
		r.externalPaths.addPath(name)
	}
}

func (r *Rules) isInProject(name string) bool {
	return slices.ContainsFunc(r.roots.listPaths(), func(root string) bool { return filetree.IsWithin(name, root) })
}

func containsAnyPath(directory string, paths []string) bool {
	return directory == "/" || slices.ContainsFunc(paths, func(name string) bool { return filetree.IsWithin(name, directory) })
}

// walkNewRules calls Refresh and returns true if an .allstopignore or a build directory has been found that no complete walk has applied.
func (r *Rules) walkNewRules() bool {
	hasNewRules := r.walkedCount.Load() < r.ruleDirectoryCount.Load() || r.walkedBuildCount.Load() < int64(len(r.buildDirectories.listPaths()))
	if hasNewRules {
		r.Refresh()
	}
	return hasNewRules
}

// Refresh applies the rules and links that exist at some time during the call. Concurrent calls share one walk.
func (r *Rules) Refresh() {
	callTime := time.Now()
	r.walker.mutex.Lock()
	defer r.walker.mutex.Unlock()
	if r.walker.startTime.After(callTime) {
		return
	}
	r.walker.startTime = time.Now()
	if r.creations.pollExcludedTrees() {
		r.walker.deepVersion = -1
	}
	walkedCount, buildCount := int(r.walkedCount.Load()), 0
	// An alias may give rules to a directory that the pass has already visited.
	for version := int64(-1); version != r.version.Load(); {
		version = r.version.Load()
		w := r.newWalk()
		// Excluded trees can be large, so only a new rule or alias, or a new link or directory in them, leads into them again.
		if w.entersExcluded = r.HasRules() && r.walker.deepVersion != version; w.entersExcluded {
			r.walker.deepVersion = version
		}
		for _, root := range r.roots.listPaths() {
			w.findBuildDirectories(root)
			w.visitDirectory(root, true)
		}
		buildCount = len(r.buildDirectories.listPaths())
		// Both lists grow during their loops.
		for index := 0; index < len(r.externalPaths.listPaths()); index++ {
			w.visitExternalPath(r.externalPaths.listPaths()[index])
		}
		for ; walkedCount < len(r.ruleDirectories.listPaths()); walkedCount++ {
			w.visitDirectory(r.ruleDirectories.listPaths()[walkedCount], false)
		}
	}
	r.walkedCount.Store(int64(walkedCount))
	r.walkedBuildCount.Store(int64(buildCount))
}

func (w *walk) visitExternalPath(name string) {
	name = w.resolvePath("/", name)
	if w.findScope(path.Dir(name)).reason != "" && !w.entersExcluded {
		return
	}
	if w.findBuildDirectories(path.Dir(name)); !filestamp.ReadStamp(name).IsDirectory() {
		return
	}
	scope := w.findScope(name)
	if scope.hasRules() || scope.reason != "" && !w.entersExcluded {
		w.visitDirectory(name, true)
		return
	}
	if w.walker.searchedPaths.addPath(name) {
		w.walkTree(name, true, func(entryPath string) {
			if path.Base(entryPath) == ignoreFileName {
				w.findScope(path.Dir(entryPath))
			} else if slices.Contains(buildMarkers, path.Base(entryPath)) || strings.HasSuffix(entryPath, "/"+recordName) {
				w.findBuildDirectories(path.Dir(entryPath))
			}
		})
	}
}

// visitDirectory finds the excluded paths below directory. Unless isUsed is set, directory is only in the tree of a rule, and nothing
// in the project leads to it. Its mounts are then skipped, and so are the links that no rule matches. An excluded one skips mounts too.
func (w *walk) visitDirectory(directory string, isUsed bool) {
	if w.isVisited[directory] || directory == "/proc" || directory == "/sys" {
		return
	}
	w.isVisited[directory] = true
	scope := w.findScope(directory)
	if scope.reason != "" && (scope.parent == nil || scope.parent.reason == "" || !w.entersExcluded) {
		w.excludedPaths.Store(directory, nil)
	}
	if scope.reason != "" && !w.entersExcluded {
		return
	}
	entries := w.readListing(scope, isUsed)
	for _, link := range entries.links {
		w.visitLink(scope, link, isUsed)
	}
	for _, child := range entries.directories {
		if isUsed || w.isVisited[child] || !isMountPoint(child) {
			w.visitDirectory(child, isUsed)
		} else {
			w.hasSkippedMount.Store(true)
		}
	}
	for index := 0; index < len(entries.excludedDirectories) && w.entersExcluded; index++ {
		if child := entries.excludedDirectories[index]; !isMountPoint(child) {
			w.visitDirectory(child, isUsed)
		}
	}
}

func (w *walk) visitLink(scope *Scope, link string, isUsed bool) {
	isMatched := w.findOwnReason(scope, link, true) != "" || w.findOwnReason(scope, link, false) != ""
	if !isMatched && (!isUsed || scope.reason != "" && w.leadsIntoMount(link)) {
		return
	}
	switch target := w.followLink(link); {
	case !isUsed:
	case scope.reason == "" && w.getAlias(target).reason == "":
		w.AddExternalPath(target)
	case w.entersExcluded && !w.isInProject(target) && !w.leadsIntoMount(link):
		w.visitExternalPath(target)
	}
}

// leadsIntoMount reports whether the text of link names a mount that has no root of the project, and so may not respond.
func (w *walk) leadsIntoMount(link string) bool {
	text, _ := os.Readlink(link) // A removed link leads to its directory.
	prefix := path.Dir(link)
	if path.IsAbs(text) {
		prefix = "/"
	}
	for component := range strings.SplitSeq(text, "/") {
		if prefix = path.Join(prefix, component); w.knownScopes[prefix] == nil && !containsAnyPath(prefix, w.roots.listPaths()) && isMountPoint(prefix) {
			return true
		}
	}
	return false
}

func (w *walk) readListing(scope *Scope, isUsed bool) listing {
	result := listing{stamp: filestamp.ReadStamp(scope.path), scope: scope, isUsed: isUsed}
	if previous := w.walker.listings[scope.path]; previous.stamp == result.stamp && previous.scope == scope && (previous.isUsed || !isUsed) {
		return previous
	}
	if isUsed {
		w.creations.watchDirectory(scope)
	}
	isRacy := result.stamp.IsRacy()
	entries, err := readDirectory(scope.path)
	if err != nil && scope.reason == "" {
		w.addAlias(scope.path, alias{reason: err.Error()}, false)
	}
	for _, entry := range entries {
		if slices.Contains(buildMarkers, entry.Name()) {
			w.addBuildDirectory(scope.path)
		}
		switch name := path.Join(scope.path, entry.Name()); {
		case entry.Type() == fs.ModeSymlink:
			result.links = append(result.links, name)
		case w.FindReason(scope, name, entry.IsDir()) != "":
			if scope.reason == "" {
				w.excludedPaths.Store(name, nil)
			}
			if entry.IsDir() && entry.Name() != ".git" {
				result.excludedDirectories = append(result.excludedDirectories, name)
			}
		case entry.IsDir() && entry.Name() != ".git":
			result.directories = append(result.directories, name)
		}
	}
	if !isRacy {
		w.walker.listings[scope.path] = result
	}
	return result
}

// readDirectory fails only if commands can use entries of directory that it cannot list.
func readDirectory(directory string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && filestamp.ReadStamp(directory+"/.").Exists() && !os.IsNotExist(err) {
		return entries, err
	}
	return entries, nil
}

// walkTree calls visit for the files at or below top that are not excluded, or all with entersExcluded. It follows no link.
// skipsMounts keeps it in the file system of top.
func (w *walk) walkTree(top string, skipsMounts bool, visit func(name string)) {
	if w.findScope(path.Dir(top)).reason != "" && !w.entersExcluded {
		return
	}
	_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, _ error) error { // The function returns no error.
		_, isExcluded := w.excludedPaths.Load(name)
		switch isExcluded = isExcluded && !w.entersExcluded; {
		case entry == nil:
		case entry.IsDir() && (isExcluded || entry.Name() == ".git" || skipsMounts && name != top && isMountPoint(name)):
			return fs.SkipDir
		case !entry.IsDir() && !isExcluded:
			visit(name)
		}
		return nil
	})
}

func (w *walk) findScope(directory string) *Scope {
	if w.knownScopes[directory] == nil {
		var parent *Scope
		if path.Dir(directory) != directory {
			parent = w.findScope(path.Dir(directory))
		}
		w.knownScopes[directory] = w.readScope(parent, directory)
	}
	return w.knownScopes[directory]
}

func (w *walk) isExcludedFile(name string) bool {
	return w.FindReason(w.findScope(path.Dir(name)), name, false) != ""
}

// resolvePath returns the real path of name, which may have links, be relative to directory, or not exist yet.
func (w *walk) resolvePath(directory, name string) string {
	if path.IsAbs(name) {
		directory = "/"
	}
	for component := range strings.SplitSeq(name, "/") {
		directory = w.followLink(path.Join(directory, component))
	}
	return directory
}

// followLink returns name if that is no link. Otherwise it returns the real path of the target, and applies the rules for name to it.
func (w *walk) followLink(name string) string {
	if target, isKnown := w.realPaths[name]; isKnown {
		return target
	}
	// A cycle of links ends at this entry.
	w.realPaths[name] = name
	text, err := os.Readlink(name)
	if err != nil {
		return name
	}
	scope, target := w.findScope(path.Dir(name)), w.resolvePath(path.Dir(name), text)
	w.realPaths[name] = target
	switch {
	case workspace.IsPrivateName(path.Base(name)):
		w.excludeTarget(name, target, PrivateReason)
	case scope.hasRules():
		stamp := filestamp.ReadStamp(target)
		mayBeDirectory := stamp.IsDirectory() || !stamp.Exists()
		reason := w.findOwnReason(scope, name, mayBeDirectory)
		if reason != "" && w.isLinkFromOtherCheckout(scope, name, target) {
			break
		}
		if reason != "" {
			w.excludeTarget(name, target, reason)
		}
		if mayBeDirectory {
			w.rebaseRules(scope, name, target)
		}
	}
	return target
}

// isLinkFromOtherCheckout reports whether the target of an excluded link contains the project's sources, while no rule matches link
// that is in the project, or in or above a path that the project leads to.
func (w *walk) isLinkFromOtherCheckout(scope *Scope, link, target string) bool {
	roots := w.roots.listPaths()
	if len(roots) == 0 || !containsAnyPath(target, roots[min(1, len(roots)-1):]) || w.isInProject(link) || scope.linked.ExcludesPath(link, true) {
		return false
	}
	for !containsAnyPath(scope.path, append(roots, w.externalPaths.listPaths()...)) {
		scope = scope.parent
	}
	return !scope.own.ExcludesPath(link, true)
}
