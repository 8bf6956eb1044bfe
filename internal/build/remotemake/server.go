package remotemake

import (
	"context"
	"os"
	"path"
	"sync"
	"sync/atomic"

	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/compilelauncher"
	"allstop/internal/exec/command"
	"allstop/internal/language/ninja"
)

// compilerCall is an execution of a compiler.
type compilerCall struct {
	Directory                  string
	HasOtherUmask, ShowsColors bool
	Argv, Env                  []string
}

// callServer offers each execution of a compiler or of the launcher to the pool. It implements command.ProgramObserver.
type callServer struct {
	*ruleFinder
	build      *build
	ownProgram os.FileInfo
	// After the end of ctx, as by an interrupt, the compilers run on this machine, because Make waits for them.
	ctx    context.Context
	cancel context.CancelFunc
	// callLock is held for reading during each call.
	callLock sync.RWMutex
	// hasExecution is set once Make itself has been observed.
	hasExecution atomic.Bool
	// sleepingCount is the number of processes that wait for the pool or for a token.
	sleepingCount atomic.Int64
	notices       sync.WaitGroup
}

func newCallServer(b *build) *callServer {
	s := &callServer{ruleFinder: b.rules, build: b}
	s.ownProgram, _ = os.Stat("/proc/self/exe") // os.SameFile accepts nil.
	s.ctx, s.cancel = context.WithCancel(b.ctx)
	return s
}

// abandonCalls returns once no output can be installed any more.
func (s *callServer) abandonCalls() {
	s.cancel()
	s.notices.Wait()
	s.callLock.Lock()
	defer s.callLock.Unlock()
}

// HandleUnobservable implements command.ProgramObserver. If Make itself is not traced, no call will give the notice.
func (s *callServer) HandleUnobservable(cause error) {
	if s.recordLoss(cause); !s.hasExecution.Load() {
		s.notices.Go(s.build.announceLocalReason)
	}
}

// HandleExecution implements command.ProgramObserver.
func (s *callServer) HandleExecution(execution command.Execution) (handling command.ProgramHandling) {
	s.hasExecution.Store(true)
	program, _ := os.Stat(execution.Executable) // The process may have been killed.
	launched := compilelauncher.FindCompilerArguments(execution.Argv)
	isLauncher := launched != nil && os.SameFile(program, s.ownProgram)
	switch {
	case isLauncher:
		handling.Tracing, execution.Argv = command.TraceNoCalls, launched
	case s.isMake(execution, program):
		handling.Tracing = command.TracePaths
	default:
		handling.Tracing = s.SelectForkTracing(execution.Argv)
	}
	handling.Task = s.newCommandTask(execution)
	if isLauncher || commandclassifier.IsCompilerName(path.Base(execution.Argv[0])) {
		handling.Substitute = func(ctx context.Context, process command.SleepingProcess) {
			defer process.Wake(nil)
			if isLauncher || isProgramOf(execution, process.ProgramPath) {
				s.serveCall(ctx, compilerCall{execution.Directory, process.HasOtherUmask, showsColors(execution), execution.Argv, execution.Env}, process.Wake)
			}
		}
	}
	return handling
}

// isProgramOf reports whether the command line of execution leads a shell, as on a node, to programPath.
func isProgramOf(execution command.Execution, programPath string) bool {
	if name := execution.Argv[0]; name != path.Base(name) {
		return name == programPath
	}
	for _, directory := range (&command.Process{Env: execution.Env}).ListSearchPath() {
		candidate := ninja.ResolvePath(execution.Directory, path.Join(directory, execution.Argv[0]))
		if info, err := os.Stat(candidate); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return candidate == ninja.ResolvePath(execution.Directory, programPath)
		}
	}
	return false
}

// serveCall takes a ctx that ends with the calling process, and its command.SleepingProcess.Wake.
func (s *callServer) serveCall(ctx context.Context, call compilerCall, wake func(*command.ProgramOutput)) {
	s.callLock.RLock()
	defer s.callLock.RUnlock()
	output := findOutput(call.Argv[1:])
	if output == "" || s.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	b, outputPath := s.build, ninja.ResolvePath(call.Directory, output)
	c, localReason := b.newCompilation(call, outputPath)
	if localReason == "" {
		defer func() {
			// After an interrupt CloseTask waits for Make, which waits for the process.
			wake(nil)
			c.CloseTask(b.ctx)
		}()
		s.sleepingCount.Add(1)
		hasLentToken := b.jobserver != nil && b.jobserver.lendToken(b.Capacity.GetJobCount())
		response, reason, err := c.runOnPool(ctx)
		if localReason = reason; err != nil {
			localReason = err.Error()
		}
		if hasLentToken {
			b.jobserver.reclaimToken(ctx)
		}
		if s.sleepingCount.Add(-1); localReason == "" {
			wake(&response)
		}
	}
	if localReason != "" && ctx.Err() == nil {
		if b.localCount.Add(1); b.Config.Explains {
			b.PrintNotice(ctx, "allstop explain: %s: it runs on this machine, because %s", b.formatOutput(outputPath), localReason)
		}
	}
}
