// Package exclusion decides which of the user's files an .allstopignore keeps from the pool.
//
// Rules answers that for paths. Tracker adds the files that local commands have derived from excluded ones, which are tainted.
// Neither reads the content of a file. Paths are absolute and clean, and have no link among their ancestors unless a comment says so.
// journal/exclusion.md has the reasons.
package exclusion

import (
	"cmp"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"allstop/internal/base/filestamp"
	"allstop/internal/store/workspace"
)

const (
	// PrivateReason is that for a name of workspace.NewPrivateNameFilter.
	PrivateReason  = "it holds credentials, version control data or a cluster's data"
	ignoredReason  = "an .allstopignore excludes it"
	ignoreFileName = ".allstopignore"
	// maxAliasCount bounds the distinct rule lists of an alias, whose number can be exponential in that of the rules.
	maxAliasCount = 256
)

// Rules accumulates the rules and links of one invocation, so that an exclusion outlasts the removal of either. It is safe for concurrent use.
type Rules struct {
	// scopes maps a directory to its last *Scope, and aliases the target of a link to its *alias.
	scopes, aliases sync.Map
	// excludedPaths is the set of the outermost excluded paths that walks have found.
	excludedPaths sync.Map
	// version counts the changes of aliases and ruleDirectories. walkedCount is the number of ruleDirectories that Refresh has covered.
	version, ruleDirectoryCount, walkedCount atomic.Int64
	// hasSkippedMount is set if excludedPaths may be incomplete.
	hasSkippedMount atomic.Bool
	// buildDirectories are those that have been found, and hasRecord is set if one has a record. examinedDirectories is the set of
	// the arguments of findBuildDirectories, and walkedBuildCount the number of buildDirectories that Refresh has covered.
	buildDirectories    pathList
	hasRecord           atomic.Bool
	examinedDirectories sync.Map
	walkedBuildCount    atomic.Int64
	walker              walker
	// creations is nil unless local commands can run.
	creations *creationWatcher

	// mutex serializes the changes of scopes and aliases. No other lock is taken after it.
	mutex sync.Mutex
	// roots are those of the project, and externalPaths the paths outside it that it names or links to.
	roots, externalPaths, ruleDirectories pathList
}

// Scope holds the rules for the entries of one directory. It is immutable.
type Scope struct {
	scopeInputs
	isRacy bool
	// own holds the rules in and above the directory, and linked those that reach it through links.
	own, linked workspace.Exclusions
	// reason is empty unless the directory or an ancestor is excluded.
	reason string
}

// scopeInputs determine a Scope, unless ignoreStamp is racy.
type scopeInputs struct {
	path        string
	parent      *Scope
	alias       *alias
	ignoreStamp filestamp.Stamp
}

// alias holds what applies to a path through the links to it. Nodes resolve links themselves and ask for real paths, so the rules
// for the paths through a link are rewritten to match below its target. It is immutable.
type alias struct {
	rules  workspace.Exclusions
	reason string
}

var emptyAlias = &alias{}

func (r *Rules) getAlias(name string) *alias {
	if value, exists := r.aliases.Load(name); exists {
		return value.(*alias)
	}
	return emptyAlias
}

func (s *Scope) hasRules() bool { return !s.own.IsEmpty() || !s.linked.IsEmpty() }

// HasRules reports whether an .allstopignore has been found at any time.
func (r *Rules) HasRules() bool { return r.ruleDirectoryCount.Load() > 0 }

// EnterDirectory returns the present scope of directory. parent is nil for "/".
func (r *Rules) EnterDirectory(parent *Scope, directory string) *Scope {
	if scope := r.readScope(parent, directory); !r.walkNewRules() {
		return scope
	}
	return r.newWalk().findScope(directory)
}

func (r *Rules) readScope(parent *Scope, directory string) *Scope {
	inputs := scopeInputs{directory, parent, r.getAlias(directory), workspace.ReadIgnoreStamp(directory)}
	if previous, exists := r.scopes.Load(directory); exists && previous.(*Scope).scopeInputs == inputs && !previous.(*Scope).isRacy {
		return previous.(*Scope)
	}
	parent = cmp.Or(parent, &Scope{})
	scope := &Scope{scopeInputs: inputs, isRacy: inputs.ignoreStamp.IsRacy(), reason: r.FindReason(parent, directory, true)}
	// An excluded directory keeps the rules, because they also exclude the targets of its links.
	var err error
	if scope.own, err = parent.own.RemoveWildcardFor(directory).EnterDirectory(directory); err != nil {
		// An .allstopignore that cannot be read excludes its directory.
		scope.reason = cmp.Or(scope.reason, err.Error())
	}
	scope.linked, _ = parent.linked.RemoveWildcardFor(directory).MergeRules(inputs.alias.rules)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous, exists := r.scopes.Load(directory); exists {
		scope.own, _ = scope.own.MergeRules(previous.(*Scope).own)
	}
	if inputs.ignoreStamp.Exists() && r.ruleDirectories.addPath(directory) {
		r.ruleDirectoryCount.Add(1)
		r.version.Add(1)
	}
	r.scopes.Store(directory, scope)
	return scope
}

// FindReason returns why the rules exclude the path name, whose directory has the scope parent, or "".
func (r *Rules) FindReason(parent *Scope, name string, isDirectory bool) string {
	if parent.reason != "" {
		return parent.reason
	}
	return r.findOwnReason(parent, name, isDirectory)
}

// findOwnReason is FindReason as if no ancestor of name were excluded.
func (r *Rules) findOwnReason(parent *Scope, name string, isDirectory bool) string {
	if parent.own.ExcludesPath(name, isDirectory) || parent.linked.ExcludesPath(name, isDirectory) {
		return ignoredReason
	}
	return r.getAlias(name).reason
}

// AddLink makes the rules for the paths through link apply to its target. It must precede any answer that reveals link.
func (r *Rules) AddLink(parent *Scope, link string) {
	if workspace.IsPrivateName(path.Base(link)) || parent.hasRules() {
		r.newWalk().followLink(link)
	}
}

func (r *Rules) excludeTarget(link, target, reason string) {
	r.addAlias(target, alias{reason: reason + ", as the target of the link " + strconv.Quote(link)}, false)
}

func (r *Rules) rebaseRules(parent *Scope, link, target string) {
	for index, rules := range []workspace.Exclusions{parent.own, parent.linked} {
		rebased, hasAnchoredRule := rules.RebaseRules(link, strings.TrimSuffix(target, "/"))
		r.addAlias(target, alias{rules: rebased}, index > 0 && hasAnchoredRule)
	}
}

// addAlias merges added into the alias of target. isBounded makes maxAliasCount apply.
func (r *Rules) addAlias(target string, added alias, isBounded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	existing := r.getAlias(target)
	rules, isChanged := existing.rules.MergeRules(added.rules)
	if isBounded && rules.CountRuleLists() > maxAliasCount {
		rules, isChanged, added.reason = existing.rules, false, "too many links lead to it for an .allstopignore to be applied"
	}
	if added.reason = cmp.Or(existing.reason, added.reason); !isChanged && added.reason == existing.reason {
		return
	}
	if added.reason != "" {
		r.excludedPaths.Store(target, nil)
	}
	r.aliases.Store(target, &alias{rules, added.reason})
	r.version.Add(1)
}

// pathList is an append-only list without duplicates. It is safe for concurrent use.
type pathList struct {
	members sync.Map
	mutex   sync.Mutex
	paths   []string
}

func (l *pathList) addPath(name string) (isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, exists := l.members.LoadOrStore(name, nil)
	if !exists {
		l.paths = append(l.paths, name)
	}
	return !exists
}

func (l *pathList) listPaths() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.paths[:len(l.paths):len(l.paths)]
}
