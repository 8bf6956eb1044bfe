package dap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	godap "github.com/google/go-dap"

	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/watchdog"
)

const (
	// defaultOpeningTimeout is the time after which launch or attach is answered although the session is not
	// open yet. dape cancels a request after 10 s and Helix after 20 s. nvim-dap warns after 4 s.
	defaultOpeningTimeout = 7 * time.Second
	// The exit codes of a session that fails to open after that answer are those of `allstop run`.
	exitProgramError = 2
	exitClusterError = 3
)

// sessionOpener may return a pool together with an error; the caller releases it.
type sessionOpener func(ctx context.Context, configPath string, handle func(debugger.Event)) (*watchdog.Pool, *debugger.Session, error)

// opening is a launch or attach request in progress.
type opening struct {
	request   *request
	arguments buildArguments
	// ctx ends at a terminate or disconnect request.
	ctx context.Context
	// opened is closed once pool, session and err are set.
	opened  chan struct{}
	pool    *watchdog.Pool
	session *debugger.Session
	err     error
	// adopted is closed once the adapter knows the session. Its events wait for that.
	adopted chan struct{}
}

// requestBuild opens the connection's one session. After a refusal the client may try again.
func (a *adapter) requestBuild(request *request, arguments buildArguments, open sessionOpener) (any, error) {
	if a.isBuildRequested {
		return nil, errors.New("this debug session already has a build")
	}
	filter, err := debugger.ParseFilter(arguments.ThreadFilter)
	if err != nil {
		return nil, fmt.Errorf("argument threadFilter: %w", err)
	}
	o := &opening{request: request, arguments: arguments, opened: make(chan struct{}), adopted: make(chan struct{})}
	o.ctx, a.cancelOpening = context.WithCancel(a.ctx)
	a.isBuildRequested, a.threadFilter = true, filter
	timeout := cmp.Or(a.editor.openingTimeout, defaultOpeningTimeout)
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		go func() {
			defer close(o.opened)
			o.pool, o.session, o.err = open(o.ctx, cmp.Or(arguments.resolvePath(arguments.Config), a.options.ConfigPath), func(event debugger.Event) {
				<-o.adopted
				a.handleEvent(event)
			})
		}()
		select {
		case <-o.opened:
			return nil, a.finishOpening(ctx, o)
		case <-time.After(timeout):
			a.workers.Go(func() { a.finishLateOpening(ctx, o) })
			return nil, nil
		}
	})
}

// finishLateOpening is finishOpening for a request that has been answered, so a failure ends the session.
func (a *adapter) finishLateOpening(ctx context.Context, o *opening) {
	<-o.opened
	a.commandMutex.Lock()
	defer a.commandMutex.Unlock()
	err := a.finishOpening(ctx, o)
	a.updateState(func() {
		if err == nil || a.hasEnded || a.isClosing {
			return
		}
		a.writeOutput("stderr", safetext.EscapeLines(fmt.Sprintf("The %s failed: %v\n", o.request.Command, err)))
		// A session that is open but has not started stays, so that the disconnect releases its build.
		if a.session != nil {
			return
		}
		exitCode := exitClusterError
		if _, isProgramError := errors.AsType[*client.ProgramError](err); isProgramError {
			exitCode = exitProgramError
		}
		a.writer.writeEvent("exited", godap.ExitedEventBody{ExitCode: exitCode})
		a.announceTermination(errDisconnected)
	})
}

// finishOpening adopts the opened session and starts it if it is configured, or releases what was opened.
func (a *adapter) finishOpening(ctx context.Context, o *opening) error {
	a.mutex.Lock()
	a.cancelOpening = nil
	if o.err == nil && a.hasEnded {
		o.err = errDisconnected
	}
	if o.err == nil {
		a.adoptSession(o)
	} else {
		a.isBuildRequested = a.hasEnded
		a.scheduleConfigurationRequest()
	}
	a.mutex.Unlock()
	defer close(o.adopted)
	if o.err == nil {
		return a.startIfReady(ctx, o.request)
	}
	if o.session != nil {
		o.session.AbandonBuild(ctx)
	}
	if o.pool != nil {
		o.pool.ReleasePool()
	}
	return o.err
}

func (a *adapter) adoptSession(o *opening) {
	session := o.session
	a.pool, a.session = o.pool, session
	if !a.editor.cachesThreads {
		session.AcceptSummaries()
	}
	createDirectory := func(pattern string) (string, error) { return os.MkdirTemp("", pattern) }
	if o.pool != nil {
		createDirectory = o.pool.CreateTemporaryDirectory
	}
	a.sources = newSourceMap(session.NewCheckout(cmp.Or(o.arguments.resolvePath(o.arguments.Workspace), o.arguments.Cwd)), createDirectory)
	a.writer.writeEvent("allstop/build", client.NewBuildSummary(session.GetInitialStatus()))
	a.writeConsole(fmt.Sprintf("Debugging build %s. Enter %shelp in the debug console for whole-build reports.", client.FormatBuildID(session.GetBuild()), commandPrefix))
	a.verifyEarlyBreakpoints()
	a.requestConfiguration()
}
