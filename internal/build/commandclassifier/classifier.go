// Package commandclassifier decides which shell commands may run on the pool.
//
// A command is understood if it consists of programs that depend only on their arguments, their files and the variables of
// ForwardedVariables. A command that cannot be classified with certainty is local, because the user's machine always gives the right result.
package commandclassifier

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"allstop/internal/language/ninja"
)

// Config describes one build directory.
type Config struct {
	// Directory is the absolute directory in which commands start.
	Directory string
	// Environment is the whole environment of a local command, as KEY=VALUE.
	Environment []string
	// AddedVariables replace or extend Environment, and reach the pool whatever their names.
	AddedVariables map[string]string
	// Patterns are globs of the names or paths of further understood programs.
	Patterns []string
}

// Request is one command with the files that belong to it.
type Request struct {
	Command string
	// ResponseFile is a path as Command spells it. It is taken to hold ResponseContent, and need not exist yet.
	ResponseFile, ResponseContent string
	// HasPrecompiledInput is set if IsPrecompiledFile holds for a declared input.
	HasPrecompiledInput bool
}

// Command is the classification of a Request.
type Command struct {
	// LocalReason is empty if the command may run on the pool. The fields after Program are valid only then.
	LocalReason string
	// MissingPatterns, unless it is empty, lists the patterns that would make a local command remote.
	MissingPatterns []string
	// Program names the program that makes the command local, or else its first compiler or other tool.
	Program string

	// Text is the command for the pool, without compiler caches.
	Text string
	// Programs has the paths of the programs that it runs, and Arguments its other words, with those in response files.
	Programs, Arguments []string
	// ReplacedPaths are the absolute paths of the files that it writes or removes before it could read them.
	ReplacedPaths []string
	// HasAddedProgram is set if a pattern has made the command remote.
	HasAddedProgram bool
	// IsCompilation is set if the only tool is a compiler with -c, to which any words after Text would go.
	IsCompilation bool
	// IsArchiving is set if all its tools are archivers or indexers, which only copy their inputs.
	IsArchiving bool
	// UncachedReason is set if the result depends on the clock or on chance.
	UncachedReason string
	// UsesFileTimes is set if the result depends on the modification times of inputs.
	UsesFileTimes bool
	// changesShell is set if it ends its shell, or changes the directory of that.
	changesShell bool
}

// IsRemote reports whether the command may run on the pool.
func (c *Command) IsRemote() bool { return c.LocalReason == "" }

// Classifier is safe for concurrent use.
type Classifier struct {
	directory string
	patterns  []string
	variables map[string]string
	// environmentProblem, if set, makes every command local.
	environmentProblem string
	// unsentVariables are set, may be read by a tool, and do not reach the pool.
	unsentVariables []string
	// executables maps an executableVersion, or a compiler and its replacedCache, to an *executable.
	executables sync.Map
	// localEnvironment is that of a local command, and homeDirectory its HOME.
	localEnvironment []string
	homeDirectory    string
	// driverSearches and cacheSettings hold functions that compute their results once.
	driverSearches, cacheSettings sync.Map
}

// NewClassifier returns an error for a malformed pattern.
func NewClassifier(config Config) (*Classifier, error) {
	for _, pattern := range config.Patterns {
		if err := validatePattern(pattern); err != nil {
			return nil, err
		}
	}
	c := &Classifier{directory: config.Directory, patterns: config.Patterns}
	c.variables, c.environmentProblem = SelectVariables(config)
	c.localEnvironment = slices.Clone(config.Environment)
	for name, value := range config.AddedVariables {
		c.localEnvironment = append(c.localEnvironment, name+"="+value)
	}
	for _, assignment := range c.localEnvironment {
		if name, value, _ := strings.Cut(assignment, "="); name == "HOME" {
			c.homeDirectory = value
		} else if _, isSent := c.variables[name]; !isSent && isUnknownToolVariable(name) {
			c.unsentVariables = append(c.unsentVariables, name)
		}
	}
	return c, nil
}

// GetVariables returns the environment of a remote command. The caller must not change it.
func (c *Classifier) GetVariables() map[string]string { return c.variables }

// ClassifyCommand examines the programs that request names, so a program that the build generates should exist by then.
func (c *Classifier) ClassifyCommand(request Request) Command {
	a := analysis{Classifier: c, request: request, workingDirectory: c.directory}
	err := a.checkScript(request.Command, true)
	var localErr *localError
	switch {
	case errors.As(err, &localErr):
		return Command{LocalReason: localErr.reason, Program: cmp.Or(localErr.program, a.getProgram())}
	case len(a.result.MissingPatterns) > 0:
		patterns := a.result.MissingPatterns
		return Command{LocalReason: patterns[0] + " is not known to depend only on its files", Program: patterns[0], MissingPatterns: patterns}
	case a.result.Program == "":
		return Command{LocalReason: "it runs no compiler, linker or archiver", Program: a.getProgram()}
	case c.environmentProblem != "":
		return Command{LocalReason: c.environmentProblem, Program: a.result.Program}
	}
	if index := slices.IndexFunc(c.unsentVariables, a.mayReadVariable); index >= 0 {
		return Command{LocalReason: c.unsentVariables[index] + " is set", Program: a.result.Program}
	}
	a.result.Text = a.applyEdits()
	return a.result
}

func (a *analysis) applyEdits() string {
	text := a.request.Command
	for _, edit := range slices.Backward(a.edits) {
		text = text[:edit.start] + edit.text + text[edit.end:]
	}
	return text
}

// localError ends the analysis of a command that no pattern can make remote.
type localError struct{ program, reason string }

func (e *localError) Error() string { return e.reason }

func newLocalError(program, format string, arguments ...any) error {
	return &localError{program, fmt.Sprintf(format, arguments...)}
}

// analysis is the state of one call of ClassifyCommand.
type analysis struct {
	*Classifier
	request          Request
	result           Command
	workingDirectory string
	// ignoresPlacement is set for FindRole.
	ignoresPlacement bool
	// firstUtility is the first program that is neither a tool nor built into the shell.
	firstUtility string
	// tools has nil for one that the build has yet to create.
	tools []*executable
	// searchesDirectory is set if the argument of a cd is looked up in CDPATH.
	searchesDirectory bool
	// edits are in ascending order.
	edits []edit
	// caches, compilerEnds and assignments are set only with ignoresPlacement.
	caches *Caches
	// compilerEnds has the offset in the command after the name of each compiler with -c, in ascending order.
	compilerEnds []int
	// assignments has the variables, as KEY=VALUE, that the command adds to the environment of the present program.
	assignments []string
}

// edit replaces the bytes from start to end of a command with text.
type edit struct {
	start, end int
	text       string
}

func (a *analysis) getProgram() string {
	if len(a.result.MissingPatterns) > 0 {
		return a.result.MissingPatterns[0]
	}
	return cmp.Or(a.result.Program, a.firstUtility, "sh")
}

func (a *analysis) resolvePath(name string) string {
	return ninja.ResolvePath(a.workingDirectory, name)
}

// resolveSearchPath takes an element of a variable such as PATH.
func (c *Classifier) resolveSearchPath(name string) string {
	return resolveProgramPath(c.directory, name)
}

// addArguments also adds the absolute form of those that may be paths relative to another directory than the command's.
func (a *analysis) addArguments(arguments ...string) {
	a.result.Arguments = append(a.result.Arguments, arguments...)
	for _, argument := range arguments {
		if a.workingDirectory != a.directory && !hasAnyPrefix(argument, "-", "/") {
			a.result.Arguments = append(a.result.Arguments, a.resolvePath(argument))
		}
	}
}

// namingFlags precede a name that the tool does not read.
var namingFlags = []string{"-o", "-MF", "-MT", "-MQ", "-soname", "-h"}

// addReplacedPath does nothing if one of the arguments or added programs so far may read name, or if a link may precede a ".." in name.
func (a *analysis) addReplacedPath(name string) {
	if a.result.HasAddedProgram || strings.Contains(strings.TrimLeft(name, "./"), "/../") {
		return
	}
	for index, argument := range a.result.Arguments {
		if strings.HasSuffix(argument, path.Base(name)) && (index == 0 || !slices.Contains(namingFlags, a.result.Arguments[index-1])) {
			return
		}
	}
	a.result.ReplacedPaths = append(a.result.ReplacedPaths, a.resolvePath(name))
}

func (a *analysis) disableCache(reason string) {
	a.result.UncachedReason = cmp.Or(a.result.UncachedReason, reason)
}

// requirePattern accepts a program, or a file of flags, that a tool uses only if a pattern matches it.
func (a *analysis) requirePattern(name string) {
	if a.matchesPattern(name, a.resolvePath(name)) {
		a.result.HasAddedProgram = true
	} else {
		a.addMissingPattern(name)
	}
}

// addMissingPattern lets the analysis go on, so that it finds every unknown program.
func (a *analysis) addMissingPattern(program string) {
	if name := escapePattern(path.Base(program)); !slices.Contains(a.result.MissingPatterns, name) {
		a.result.MissingPatterns = append(a.result.MissingPatterns, name)
	}
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}
