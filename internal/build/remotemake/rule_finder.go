package remotemake

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"allstop/internal/base/filetree"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/language/ninja"
)

// exclusionReason explains why no file of a project with rules reaches the pool.
const exclusionReason = "an .allstopignore applies, and Make does not record which files derive from excluded ones"

// maxKnownPathCount bounds the memory of ruleFinder.searchedPaths.
const maxKnownPathCount = 1 << 18

var (
	shellNamePattern = regexp.MustCompile(`^(a|ba|da|k|mk|z)?sh$`)
	// scriptFlagPattern matches the option with which a shell takes its script from an argument.
	scriptFlagPattern = regexp.MustCompile(`^-[a-zA-Z]*c[a-zA-Z]*$`)
)

// ruleFinder seeks an .allstopignore at each path that a Make or the shell of a recipe uses, or that a command line names, before the process continues.
// Those are what a manifest gives under Ninja.
type ruleFinder struct {
	tracker     *exclusion.Tracker
	roots       []string
	makeProgram os.FileInfo
	// isInherited is the set of Make's own variables. Most are unrelated to the project, and the use of one shows in a command line or an open.
	isInherited map[string]bool
	// searchedPaths maps the paths that tasks have had to includesNested. Only the tracer's thread uses it.
	searchedPaths map[string]bool
	lossReason    atomic.Pointer[string]

	// mutex serializes the tasks.
	mutex          sync.Mutex
	search         *userfiles.RuleSearch
	savedRuleCount int
	saveErr        error
}

func newRuleFinder(tracker *exclusion.Tracker, roots []string) *ruleFinder {
	f := &ruleFinder{tracker: tracker, roots: roots, isInherited: map[string]bool{}, searchedPaths: map[string]bool{}, search: userfiles.NewRuleSearch(tracker)}
	if name, err := exec.LookPath("make"); err == nil {
		f.makeProgram, _ = os.Stat(name) // os.SameFile accepts nil.
	}
	f.search.SearchPath(roots[0], false)
	return f
}

// ignoreVariables takes the environment of Make.
func (f *ruleFinder) ignoreVariables(env []string) {
	for _, variable := range env {
		f.isInherited[variable] = true
	}
}

// getLocalReason returns why no further call may use the pool, or "".
func (f *ruleFinder) getLocalReason() string {
	if f.tracker.HasRules() {
		return exclusionReason
	} else if reason := f.lossReason.Load(); reason != nil {
		return *reason
	}
	return ""
}

// recordLoss takes the reason for which a process is not observed.
func (f *ruleFinder) recordLoss(cause error) {
	f.lossReason.CompareAndSwap(nil, new(fmt.Sprintf("a recipe may use an excluded file unobserved (%v)", cause)))
}

// newCommandTask returns the command.ProgramHandling.Task for execution.
func (f *ruleFinder) newCommandTask(execution command.Execution) (task func()) {
	words := execution.Argv
	for _, variable := range execution.Env {
		// A shell sets these to directories and programs that other words have named.
		if name, _, _ := strings.Cut(variable, "="); !f.isInherited[variable] && name != "_" && name != "PWD" && name != "OLDPWD" {
			words = append(slices.Clip(words), variable)
		}
	}
	isExternal := !f.isInProject(execution.Directory)
	var names []string
	for _, word := range words {
		names = append(names, userfiles.ListWordPaths(word, isExternal)...)
	}
	// The opens of a shell show what it has expanded.
	commandclassifier.VisitCommandWords(words, nil, func(part string) {
		// The scripts of config.status have ../.. as mere text, and a search of that would find unrelated projects.
		names = append(names, slices.DeleteFunc(userfiles.ListWordPaths(part, isExternal), func(name string) bool {
			return filetree.IsWithin(execution.Directory, ninja.ResolvePath(execution.Directory, name))
		})...)
	})
	return f.newSearchTask(execution.Directory, true, names...)
}

// isMake also accepts another Make of the same name, and the program that a script called make runs.
func (f *ruleFinder) isMake(execution command.Execution, program os.FileInfo) bool {
	name := path.Base(execution.Argv[0])
	return os.SameFile(program, f.makeProgram) || name == "make" || name == "gmake"
}

// SelectForkTracing implements command.ProgramObserver. The shell of a recipe expands the paths of redirections and builtins without an execution.
func (*ruleFinder) SelectForkTracing(argv []string) command.CallTracing {
	if shellNamePattern.MatchString(path.Base(argv[0])) && slices.ContainsFunc(argv, scriptFlagPattern.MatchString) {
		return command.TraceOpens
	}
	return command.TraceCallsIfNeeded
}

// HandlePath implements command.ProgramObserver.
func (f *ruleFinder) HandlePath(directory, name string) (task func()) {
	return f.newSearchTask(directory, false, name)
}

func (f *ruleFinder) isInProject(name string) bool {
	return slices.ContainsFunc(f.roots, func(root string) bool { return filetree.IsWithin(name, root) })
}

// newSearchTask returns nil if each of names is known, or is in the project, which has been searched with the targets of its links.
func (f *ruleFinder) newSearchTask(directory string, includesNested bool, names ...string) (task func()) {
	var newPaths []string
	for _, name := range names {
		// A .. may follow a link, so the path is not cleaned.
		if !path.IsAbs(name) {
			name = directory + "/" + name
		}
		if hadNested, isKnown := f.searchedPaths[name]; isKnown && (hadNested || !includesNested) || !strings.Contains(name, "..") && f.isInProject(path.Clean(name)) {
			continue
		}
		if len(f.searchedPaths) == maxKnownPathCount {
			clear(f.searchedPaths)
		}
		f.searchedPaths[name], newPaths = includesNested, append(newPaths, name)
	}
	if len(newPaths) == 0 {
		return nil
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, name := range newPaths {
			f.search.SearchPath(name, includesNested)
		}
		f.saveRules()
	}
}

// saveRules keeps later builds local too. Those may use a derived file without running the recipe that names its source.
func (f *ruleFinder) saveRules() {
	if ruleCount := f.tracker.CountRules(); ruleCount > f.savedRuleCount {
		f.savedRuleCount, f.saveErr = ruleCount, f.tracker.LinkRules()
	}
}

// Close must follow the end of Make and of all calls, which may have found rules too.
func (f *ruleFinder) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.saveRules(); f.saveErr != nil {
		return fmt.Errorf("record the .allstopignore that applies: %w", f.saveErr)
	}
	return nil
}
