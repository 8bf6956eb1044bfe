// Package interpreter runs the Starlark threads of a build, and lets a debugger stop and inspect them.
//
// A thread reaches the outside only through Host.Call, with plain requests and outcomes. Given the
// same program, entry and outcomes it makes the same requests, which is what recovery by replay
// relies on. Breakpoints, steps and queries never change those requests.
//
// Subpackage source numbers the functions and statements, guard bounds what a thread can take, and
// value copies values between threads. docs/language.md is the reference for build programs.
package interpreter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/guard"
	"allstop/internal/language/interpreter/source"
	"allstop/internal/language/interpreter/value"
)

// Workspace is the snapshot of source files that a build reads. Its methods may block.
type Workspace interface {
	GetSource(path string) (*pb.ArtifactRef, error)
	GlobSources(patterns []string) ([]string, error)
}

// Program is a loaded build program, which all threads of a build on one node share.
type Program struct {
	params    map[string]string
	workspace Workspace
	index     *source.Index
	modules   map[string]*module
	functions functionTable
	targets   *pb.TargetMap
	mainIndex uint32
	// topLevelNumbers is as in pb.Program.
	topLevelNumbers []float64
	// operationPermits keeps the long operations of one build from taking all processors.
	operationPermits guard.OperationPermits
	chargeOptions    guard.ChargeOptions
	// loaderMeter has run the top-level code.
	loaderMeter *guard.Meter

	// hasReadWorkspace is set once workspace has its manifest, whose download and decoding can take seconds.
	hasReadWorkspace atomic.Bool

	isStopRequested atomic.Bool
	// siteBreakpoints has one element for each site: nil, or the breakpoints that arm it.
	siteBreakpoints []atomic.Pointer[[]*breakpoint]
	breakpointSet   atomic.Pointer[pb.BreakpointSet]
	// reachingEntries has the results of MayReachBreakpoint. It is nil before SetBreakpoints.
	reachingEntries atomic.Pointer[[]bool]
	// hittingEntries is the result of ListHittingEntries, or nil.
	hittingEntries atomic.Pointer[[]uint32]
	// breakpointMutex serializes SetBreakpoints.
	breakpointMutex sync.Mutex
}

// module is a file whose top level has run.
type module struct {
	// globals is nil while the top level runs.
	globals starlark.StringDict
	// scope holds every name that the file's functions can use: builtins, loaded names and globals.
	scope starlark.StringDict
	// loadedNames holds the position at which a load statement binds each name.
	loadedNames map[string]syntax.Position
}

// functionTable holds the functions that can cross threads.
type functionTable struct {
	indexes   map[*starlark.Function]uint32
	functions map[uint32]starlark.Value
}

func (t functionTable) GetFunctionIndex(function *starlark.Function) (uint32, bool) {
	index, found := t.indexes[function]
	return index, found
}

func (t functionTable) GetFunction(index uint32) starlark.Value { return t.functions[index] }

// CompileProgram parses and resolves mainFile and all that it loads. Paths are relative to the workspace.
// It fills the fields main_file, modules, functions, has_loop_hooks and has_index_hooks. Errors begin with file:line:column.
func CompileProgram(mainFile string, readFile func(path string) ([]byte, error)) (*pb.Program, error) {
	mainFile, err := source.CleanPath(mainFile)
	if err != nil {
		return nil, err
	}
	modules, err := source.ReadModules(mainFile, readFile, getBuiltins().Has)
	if err != nil {
		return nil, err
	}
	index, err := source.NewIndex(modules)
	if err != nil {
		return nil, err
	}
	return &pb.Program{MainFile: mainFile, Modules: modules, Functions: index.ListFunctions(), HasLoopHooks: true, HasIndexHooks: true}, nil
}

// LoadProgram compiles a program, runs and freezes its top-level code, and checks its main function.
func LoadProgram(ctx context.Context, program *pb.Program, workspace Workspace) (*Program, error) {
	index, err := source.NewIndex(program.GetModules())
	if err != nil {
		return nil, err
	}
	targets := program.GetTargetMap()
	if listedCount := len(program.GetFunctions()) - len(targets.GetTargets()); len(index.Functions) != listedCount {
		return nil, fmt.Errorf("the program lists %d functions, but its source has %d", listedCount, len(index.Functions))
	}
	p := &Program{
		params:           program.GetParams(),
		workspace:        workspace,
		index:            index,
		targets:          targets,
		topLevelNumbers:  program.GetTopLevelNumbers(),
		modules:          map[string]*module{},
		functions:        functionTable{map[*starlark.Function]uint32{}, map[uint32]starlark.Value{}},
		operationPermits: guard.NewOperationPermits(),
		siteBreakpoints:  make([]atomic.Pointer[[]*breakpoint], len(index.Sites)),
	}
	p.chargeOptions = guard.ChargeOptions{OmitsResultCharges: !program.GetHasLoopHooks(), OmitsKeyCounts: !program.GetHasIndexHooks()}
	l := &loader{program: p, ctx: ctx}
	l.rewriteOptions = guard.RewriteOptions{HasLoopHooks: program.GetHasLoopHooks(), HasIndexHooks: program.GetHasIndexHooks()}
	l.meter = guard.NewMeter(l)
	l.meter.ChargeOptions = p.chargeOptions
	p.loaderMeter = l.meter
	l.meter.Thread.Load = func(_ *starlark.Thread, name string) (starlark.StringDict, error) {
		return p.modules[name].globals, nil
	}
	mainModule, err := l.loadModule(program.GetMainFile())
	if err != nil {
		return nil, err
	}
	index.ReleaseSyntaxTrees()
	if p.mainIndex, err = p.findMain(mainModule); err != nil {
		return nil, fmt.Errorf("%s: %w", program.GetMainFile(), err)
	}
	return p, nil
}

func (p *Program) findMain(mainModule *module) (uint32, error) {
	main, isFunction := mainModule.scope["main"].(*starlark.Function)
	index, isTopLevel := p.functions.GetFunctionIndex(main)
	if !isFunction || !isTopLevel {
		return 0, errors.New("the build program has no top-level function main()")
	}
	return index, checkArgumentCount(main, 0)
}

// GetMainEntry returns the entry of the first thread.
func (p *Program) GetMainEntry() *pb.Entry { return &pb.Entry{Function: p.mainIndex} }

// SetStopRequested selects whether every thread calls Host.YieldProcessor at its next statement, or within
// about 0.2 ms inside a long statement. Any goroutine may call it.
func (p *Program) SetStopRequested(requested bool) { p.isStopRequested.Store(requested) }

// loader runs top-level code.
type loader struct {
	program *Program
	ctx     context.Context
	meter   *guard.Meter
	// numberCount is the number of calls of recordNumber.
	numberCount    int
	rewriteOptions guard.RewriteOptions
}

func (l *loader) getProgram() *Program { return l.program }
func (*loader) ReachSite(int) error    { return nil }

func (l *loader) PollThread() error {
	if l.meter.GetStepCount() > limits.TopLevelSteps {
		return fmt.Errorf("top-level code exceeds the limit of %d steps; move the computation into main", limits.TopLevelSteps)
	}
	return l.ctx.Err()
}

// loadModule runs the modules that a file loads, and then the file.
func (l *loader) loadModule(path string) (*module, error) {
	p := l.program
	if loaded := p.modules[path]; loaded != nil {
		if loaded.globals == nil {
			return nil, fmt.Errorf("load cycle through %s", path)
		}
		return loaded, nil
	}
	file := p.index.Files[path]
	if file == nil {
		return nil, fmt.Errorf("the program lacks the file %s", path)
	}
	m := &module{scope: maps.Clone(getBuiltins()), loadedNames: map[string]syntax.Position{}}
	p.modules[path] = m
	for _, load := range source.ListLoads(file) {
		loadedPath, err := source.CleanPath(load.ModuleName())
		if err != nil {
			return nil, err
		}
		loaded, err := l.loadModule(loadedPath)
		if err != nil {
			return nil, err
		}
		load.Module.Value = loadedPath
		for index, name := range load.From {
			binding := load.To[index]
			m.loadedNames[binding.Name], m.scope[binding.Name] = binding.NamePos, loaded.globals[name.Name]
		}
	}
	predeclared := maps.Clone(getBuiltins())
	predeclared[guard.MeterName] = l.meter
	guard.RewriteFile(file, l.rewriteOptions)
	_, err := l.meter.RunMetered(func() (starlark.Value, error) {
		compiled, err := starlark.FileProgram(file, predeclared.Has)
		if err != nil {
			return nil, err
		}
		if m.globals, err = compiled.Init(&l.meter.Thread, predeclared); err != nil {
			return nil, err
		}
		if err := l.meter.FreezeGlobals(m.globals); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return nil, nil
	})
	if err != nil {
		if l.ctx.Err() != nil {
			return nil, l.ctx.Err()
		}
		return nil, errors.New(formatFailure(err))
	}
	maps.Copy(m.scope, m.globals)
	p.registerFunctions(m.globals)
	return m, nil
}

// registerFunctions adds the top-level functions among globals to the function table.
func (p *Program) registerFunctions(globals starlark.StringDict) {
	for _, name := range globals.Keys() {
		if function, isFunction := globals[name].(*starlark.Function); isFunction {
			index, _ := p.index.FindFunction(function.Position())
			if p.index.Functions[index].IsTopLevel && p.functions.functions[index] == nil {
				p.functions.indexes[function], p.functions.functions[index] = index, function
			}
		}
	}
}

func (p *Program) newCodec(meter *guard.Meter) value.Codec {
	return value.Codec{Functions: p.functions, Meter: meter}
}
