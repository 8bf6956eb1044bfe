// Package ninjabuild does what Ninja does in a build directory, and leaves the running of commands to an Executor.
//
// An edge is out of date by Ninja's own rule (scan.go). One that is no script (roles.go) is also out of date if a path that its last
// run has used, sought or written has changed (comparison.go), unless a build has made the change (activity.go).
// Ninja's logs are written as each edge ends, so either tool can follow the other at any moment.
package ninjabuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/language/ninja"
)

// maxRegenerationCount is Ninja's limit.
const maxRegenerationCount = 100

// Options describe one invocation.
type Options struct {
	// Directory is the build directory. File is relative to it.
	Directory, File string
	Targets         []string
	// FailureLimit is the number of failures after which no edge starts; 0 for no limit.
	FailureLimit int
	// JobCount limits the edges that run at once. If it is 0, Ninja's default or a jobserver limits the local ones.
	JobCount int
	// MaxLoad is the load average above which no further local command starts; 0 for no limit.
	MaxLoad float64
	// Env adds to the environment of all commands.
	Env map[string]string
	// RemotePatterns adds to the patterns in the project's files, and Workspaces to the directories of the project.
	RemotePatterns, Workspaces []string
	// StatusFormat, if set, replaces NINJA_STATUS and the description. It has variables such as $finished.
	StatusFormat *string

	IsDryRun, IsVerbose, IsQuiet, Explains                bool
	KeepsDepfiles, KeepsResponseFiles, RejectsPhonyCycles bool
	// MapsPaths makes compilers write the paths of the project relative to Directory.
	MapsPaths bool
	// IsDropIn selects the exact messages of Ninja 1.13.
	IsDropIn bool

	// Stdout gets status lines and the output of edges, and Stderr warnings and explanations. Console edges get all three. Stdin may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Tracker is as in LocalExecutor.
	Tracker JobTracker
}

// Summary counts the commands of the targets' plan that have succeeded, and the cache hits among them.
type Summary struct{ EdgeCount, CachedCount int }

// InputError is a fault in the manifest, the targets or the build directory.
type InputError struct {
	error
	// IsDuringPlan is set if it has stopped a plan that had begun.
	IsDuringPlan bool
}

func (e *InputError) Unwrap() error { return e.error }

// ErrInterrupted is the outcome of a plan whose context has ended, or one of whose commands a signal has interrupted.
var ErrInterrupted = errors.New("interrupted by user")

// IsManifest reports whether the name of file is that of a Ninja manifest.
func IsManifest(file string) bool { return strings.HasSuffix(file, ".ninja") }

// build is one invocation.
type build struct {
	Options
	executor  Executor
	files     *directory
	printer   *statusPrinter
	startTime time.Time
	// environment is that of local commands.
	environment []string
	summary     Summary

	// The rest is replaced when the manifest is regenerated.
	graph *ninja.Graph
	logs  *logs
	state *state
	// dyndepUsers lists the edges of each dyndep file that has not been loaded.
	dyndepUsers map[*ninja.Node][]*ninja.Edge
	// declaredPaths is nil, or the result of listDeclaredPaths.
	declaredPaths map[string]bool
	// graphSources has the manifests and dyndep files that were read.
	graphSources observations
	// canObserve is nil, or the result of canObserveCommands.
	canObserve *bool
	// classifier is nil until findRole needs it.
	classifier *commandclassifier.Classifier
}

// RunBuild brings the manifest and then the targets up to date. If executor is nil, a LocalExecutor runs the commands.
// The error is a *FailureError, an *InputError, ErrInterrupted, or one of executor.
func RunBuild(ctx context.Context, options Options, executor Executor) (Summary, error) {
	b, err := newBuild(options, executor)
	if err != nil {
		return Summary{}, &InputError{error: err}
	}
	defer b.files.Close()
	if !b.Explains && b.matchesSnapshot() {
		b.printer.printNoWork()
		return Summary{}, nil
	}
	unlock, err := b.lockState(ctx)
	if err != nil {
		return Summary{}, err
	}
	defer unlock()
	defer b.closeLogs()
	err = b.buildTargets(ctx)
	return b.summary, err
}

func newBuild(options Options, executor Executor) (b *build, err error) {
	b = &build{Options: options, executor: executor, startTime: time.Now(), environment: os.Environ()}
	if b.IsDryRun {
		b.executor, b.JobCount = &dryRunExecutor{}, 1
	} else if executor == nil {
		b.executor = b.newLocalExecutor()
	}
	for _, assignment := range keyvalue.FormatEntries(b.Env) {
		b.environment = keyvalue.SetEntries(b.environment, assignment)
	}
	if err := b.readMapPathsVariable(); err != nil {
		return nil, err
	}
	if b.printer, err = newStatusPrinter(&b.Options); err != nil {
		return nil, err
	}
	b.files, err = openDirectory(cmp.Or(b.Directory, "."))
	return b, err
}

func (b *build) newLocalExecutor() Executor {
	return &LocalExecutor{Stdin: b.Stdin, Stdout: b.Stdout, Stderr: b.Stderr, Tracker: b.Tracker}
}

// getLocalJobCount returns -j, or else Ninja's default.
func (o *Options) getLocalJobCount() int {
	processorCount := runtime.GOMAXPROCS(0)
	if processorCount <= 2 {
		return cmp.Or(o.JobCount, processorCount+1)
	}
	return cmp.Or(o.JobCount, processorCount+2)
}

func (b *build) buildTargets(ctx context.Context) error {
	s, err := b.updateManifest(ctx)
	if s == nil {
		return err
	}
	targets, err := b.graph.ResolveTargets(b.Targets, b.logs.deps)
	if err == nil {
		err = s.addTargets(targets)
	}
	if err != nil {
		return &InputError{error: err}
	}
	if s.commandCount == 0 {
		b.printer.printExplanations(s.takeExplanations()...)
		b.printer.printNoWork()
		b.saveSnapshot(s)
		return nil
	}
	if s, err = b.runPlan(ctx, s, false); err != nil {
		return err
	}
	// The next invocation reports an error.
	if !b.files.isStateReadOnly && s.addTargets(append(b.listManifestTargets(), targets...)) == nil && s.commandCount == 0 {
		b.saveSnapshot(s)
	}
	return nil
}

// saveSnapshot takes a scan that has found no work.
func (b *build) saveSnapshot(s *scan) {
	if err := b.writeSnapshot(s); err != nil {
		b.printer.printWarning(err.Error())
	}
}

func (b *build) listManifestTargets() []*ninja.Node {
	if manifest := b.graph.FindNode(b.File); manifest != nil {
		return []*ninja.Node{manifest}
	}
	return nil
}

// updateManifest loads the manifest, and regenerates it until it is up to date. It returns a scan without work, or
// nil after an error or a dry run of the generator.
func (b *build) updateManifest(ctx context.Context) (*scan, error) {
	for range maxRegenerationCount {
		s, err := b.loadGraph()
		if err != nil {
			return nil, &InputError{error: err}
		}
		targets := b.listManifestTargets()
		if err := s.addTargets(targets); err != nil {
			return nil, &InputError{error: fmt.Errorf("rebuilding '%s': %w", b.File, err)}
		}
		if s.commandCount == 0 {
			return s, nil
		}
		next, err := b.runPlan(ctx, s, true)
		if err != nil {
			return nil, &RegenerationError{File: b.File, Cause: err}
		}
		if !s.getNode(targets[0]).isDirty {
			// restat has kept the manifest. The edges that have run may be out of date again, which the snapshot must know.
			next.isIncomplete = true
			return next, nil
		}
		if b.IsDryRun {
			return nil, nil
		}
	}
	return nil, &InputError{error: fmt.Errorf("manifest '%s' still dirty after %d tries, perhaps system time is not set", b.File, maxRegenerationCount)}
}

// RegenerationError wraps the outcome of a plan for the manifest.
type RegenerationError struct {
	File  string
	Cause error
}

func (e *RegenerationError) Error() string {
	return fmt.Sprintf("rebuilding '%s': %v", e.File, e.Cause)
}

func (e *RegenerationError) Unwrap() error { return e.Cause }

func (b *build) parseManifest() (err error) {
	b.graphSources, b.classifier = observations{}, nil
	b.graph, err = ninja.ParseManifest(b.File, func(file string) (string, error) { return b.files.readText(file, &b.graphSources) })
	if err != nil {
		return err
	}
	b.dyndepUsers, b.declaredPaths = map[*ninja.Node][]*ninja.Edge{}, nil
	for _, edge := range b.graph.Edges {
		if edge.Dyndep != nil {
			b.dyndepUsers[edge.Dyndep] = append(b.dyndepUsers[edge.Dyndep], edge)
		}
	}
	if b.MapsPaths {
		return b.mapPaths()
	}
	return nil
}

// loadGraph reads the manifest, the logs and the state, and begins a scan.
func (b *build) loadGraph() (*scan, error) {
	b.closeLogs()
	var stateErr, logsErr error
	var loaders sync.WaitGroup
	loaders.Go(func() { b.state, stateErr = loadState(b.files) })
	// Few manifests set builddir.
	loaders.Go(func() { b.logs, logsErr = loadLogs(b.files, "") })
	err := b.parseManifest()
	if loaders.Wait(); err == nil && b.graph.LogDirectory != "" {
		b.logs, logsErr = loadLogs(b.files, b.graph.LogDirectory)
	}
	if err := cmp.Or(err, stateErr, logsErr); err != nil {
		return nil, err
	}
	b.logs.reportCorruption(b.printer)
	for _, edge := range b.graph.PhonyCycles {
		if b.RejectsPhonyCycles {
			return nil, b.newEdgeError(edge, "dependency cycle: %s -> %[1]s [-w phonycycle=err]", edge.GetName())
		}
		b.printer.printWarning(fmt.Sprintf("phony target '%s' names itself as an input; ignoring [-w phonycycle=warn]", edge.GetName()))
	}
	foreignActivity, lineCount := b.findForeignActivity(), b.logs.build.CountLines()
	switch {
	case b.state.previous != nil:
		err = b.migrateState()
	case b.state.hasVersion2:
		err = b.migrateStateV2()
	case b.state.hasVersion3:
		err = b.migrateStateV3()
	}
	if err == nil {
		err = errors.Join(b.logs.compactLogs(b.graph, false), b.relocateRuns(), b.state.compactState(b.logs.build))
	}
	if err != nil {
		return nil, err
	}
	if foreignActivity == nil && lineCount != b.logs.build.CountLines() {
		// The checkpoint must follow the compaction.
		foreignActivity = &activity{}
	}
	s := b.newScan()
	return s, s.compareRuns(foreignActivity)
}

// loadDyndeps applies a dyndep file, and returns the edges that it has changed.
func (b *build) loadDyndeps(file *ninja.Node) ([]*ninja.Edge, error) {
	users := b.dyndepUsers[file]
	delete(b.dyndepUsers, file)
	text, err := b.files.readText(file.Path, &b.graphSources)
	if err != nil {
		return nil, err
	}
	return users, b.graph.ApplyDyndeps(users, text)
}

func (b *build) closeLogs() {
	if b.logs != nil {
		b.logs.buildFile.Close()
		b.logs.depsFile.Close()
	}
	if b.state != nil {
		b.state.file.Close()
	}
}

// newEdgeError begins with the position of edge, except where Ninja's exact message is needed.
func (b *build) newEdgeError(edge *ninja.Edge, format string, arguments ...any) error {
	if b.IsDropIn {
		return fmt.Errorf(format, arguments...)
	}
	return edge.NewError(format, arguments...)
}
