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
}

// listing holds the subdirectories and links of a directory. It is valid while that has stamp and scope.
type listing struct {
	stamp              filestamp.Stamp
	scope              *Scope
	directories, links []string
}

// walk reads each directory and link once. It is not safe for concurrent use.
type walk struct {
	*Rules
	knownScopes map[string]*Scope
	realPaths   map[string]string
	isVisited   map[string]bool
}

func (r *Rules) newWalk() *walk {
	return &walk{r, map[string]*Scope{}, map[string]string{}, map[string]bool{}}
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

// walkNewRules calls Refresh and returns true if an .allstopignore has been found that no complete walk has applied.
func (r *Rules) walkNewRules() bool {
	hasNewRules := r.walkedCount.Load() < r.ruleDirectoryCount.Load()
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
	walkedCount := int(r.walkedCount.Load())
	// An alias may give rules to a directory that the pass has already visited.
	for version := int64(-1); version != r.version.Load(); {
		version = r.version.Load()
		w := r.newWalk()
		for _, root := range r.roots.listPaths() {
			w.visitDirectory(root, true)
		}
		// Both lists grow during their loops.
		for index := 0; index < len(r.externalPaths.listPaths()); index++ {
			w.visitExternalPath(r.externalPaths.listPaths()[index])
		}
		for ; walkedCount < len(r.ruleDirectories.listPaths()); walkedCount++ {
			w.visitDirectory(r.ruleDirectories.listPaths()[walkedCount], false)
		}
	}
	r.walkedCount.Store(int64(walkedCount))
}

func (w *walk) visitExternalPath(name string) {
	name = w.resolvePath("/", name)
	if w.findScope(path.Dir(name)).reason != "" || !filestamp.ReadStamp(name).IsDirectory() {
		return
	}
	if scope := w.findScope(name); scope.reason != "" || scope.hasRules() {
		w.visitDirectory(name, true)
	} else if w.walker.searchedPaths.addPath(name) {
		w.walkTree(name, true, func(entryPath string) {
			if path.Base(entryPath) == ignoreFileName {
				w.findScope(path.Dir(entryPath))
			}
		})
	}
}

// visitDirectory finds the excluded paths below directory. Unless isUsed is set, directory is only in the tree of a rule, and nothing
// in the project leads to it. Its mounts are then skipped, and so are the links that no rule matches.
func (w *walk) visitDirectory(directory string, isUsed bool) {
	if w.isVisited[directory] || directory == "/proc" || directory == "/sys" {
		return
	}
	w.isVisited[directory] = true
	scope := w.findScope(directory)
	if scope.reason != "" {
		w.excludedPaths.Store(directory, nil)
		return
	}
	entries := w.readListing(scope)
	for _, link := range entries.links {
		if isUsed || w.FindReason(scope, link, true) != "" || w.FindReason(scope, link, false) != "" {
			if target := w.followLink(link); isUsed && w.getAlias(target).reason == "" {
				w.AddExternalPath(target)
			}
		}
	}
	for _, child := range entries.directories {
		if isUsed || w.isVisited[child] || !isMountPoint(child) {
			w.visitDirectory(child, isUsed)
		} else {
			w.hasSkippedMount.Store(true)
		}
	}
}

func (w *walk) readListing(scope *Scope) listing {
	result := listing{stamp: filestamp.ReadStamp(scope.path), scope: scope}
	if previous := w.walker.listings[scope.path]; previous.stamp == result.stamp && previous.scope == scope {
		return previous
	}
	isRacy := result.stamp.IsRacy()
	entries, err := readDirectory(scope.path)
	if err != nil {
		w.addAlias(scope.path, alias{reason: err.Error()}, false)
	}
	for _, entry := range entries {
		switch name := path.Join(scope.path, entry.Name()); {
		case entry.Type() == fs.ModeSymlink:
			result.links = append(result.links, name)
		case w.FindReason(scope, name, entry.IsDir()) != "":
			w.excludedPaths.Store(name, nil)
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

// walkTree calls visit for the files at or below top that are not excluded. It follows no link.
// skipsMounts keeps it in the file system of top.
func (w *walk) walkTree(top string, skipsMounts bool, visit func(name string)) {
	if w.findScope(path.Dir(top)).reason != "" {
		return
	}
	_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, _ error) error { // The function returns no error.
		switch _, isExcluded := w.excludedPaths.Load(name); {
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
	case scope.reason != "":
	case workspace.IsPrivateName(path.Base(name)):
		w.excludeTarget(name, target, PrivateReason)
	case scope.hasRules():
		stamp := filestamp.ReadStamp(target)
		mayBeDirectory := stamp.IsDirectory() || !stamp.Exists()
		if reason := w.FindReason(scope, name, mayBeDirectory); reason == "" && mayBeDirectory {
			w.rebaseRules(scope, name, target)
		} else if reason != "" && !w.isLinkFromOtherCheckout(scope, name, target) {
			w.excludeTarget(name, target, reason)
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
