package dap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/watchdog"
)

const defaultNodeCount = 8

// lifecycle records how far the connection has come.
type lifecycle struct {
	isBuildRequested         bool
	isConfigurationRequested bool
	isConfigured             bool
	// isStarted is set once there is both a session and a configuration. Stops are announced from then on.
	isStarted bool
	// startRequest is the request that waits for the coordinator to start the build, or nil.
	startRequest *request
	// hasEnded is set once the terminated event is sent, and endErr answers the requests that follow it.
	hasEnded  bool
	endErr    error
	isClosing bool
	// cancelOpening is set while a launch or attach request opens the session.
	cancelOpening context.CancelFunc

	// The following are set together, by a successful launch or attach. A dump file has no pool.
	pool    *watchdog.Pool
	session *debugger.Session
	sources *sourceMap
}

// buildArguments are common to launch and attach.
type buildArguments struct {
	Config    string `json:"config"`
	Workspace string `json:"workspace"`
	// Cwd is the base of relative paths in the other arguments.
	Cwd          string `json:"cwd"`
	ThreadFilter string `json:"threadFilter"`
	// Core is a dump file to open instead of a build.
	Core string `json:"core"`
}

func (b buildArguments) resolvePath(path string) string {
	if path == "" || debugger.IsAbsolutePath(path) {
		return path
	}
	return filepath.Join(b.Cwd, path)
}

type launchArguments struct {
	buildArguments
	client.TestSelection
	Program     string     `json:"program"`
	Params      parameters `json:"params"`
	Targets     []string   `json:"targets"`
	Env         parameters `json:"env"`
	Nodes       int        `json:"nodes"`
	MaxNodes    uint32     `json:"maxNodes"`
	StopOnEntry bool       `json:"stopOnEntry"`
	NoDebug     bool       `json:"noDebug"`
}

type attachArguments struct {
	buildArguments
	Build scalar `json:"build"`
}

func (a *adapter) handleLaunch(request *request, arguments launchArguments) (any, error) {
	if arguments.Core != "" {
		return a.requestDump(request, arguments.buildArguments)
	}
	if arguments.Program == "" {
		return nil, errors.New("launch needs the argument program, the path of a .star or .ninja file, or of a build directory with tests")
	}
	submission := client.Submission{
		File: arguments.resolvePath(arguments.Program), Workspace: arguments.resolvePath(arguments.Workspace), Params: arguments.Params, Targets: arguments.Targets,
		Options: &pb.BuildOptions{MaxNodes: arguments.MaxNodes, NoDebug: arguments.NoDebug, CancelOnSessionExpiry: true},
		Tests:   arguments.TestSelection, Env: arguments.Env,
	}
	if err := debugger.ValidateSubmission(submission); err != nil {
		return nil, err
	}
	return a.requestBuild(request, arguments.buildArguments, func(ctx context.Context, configPath string, handle func(debugger.Event)) (*watchdog.Pool, *debugger.Session, error) {
		pool, err := a.preparePool(ctx, configPath, cmp.Or(arguments.Nodes, defaultNodeCount), submission)
		if err != nil {
			return nil, nil, err
		}
		if submission.IsPoolTemporary = pool.IsTemporary(); submission.IsPoolTemporary {
			handle = debugger.KeepOutputsAtEnd(ctx, pool.Client, handle)
		}
		pool.AnnounceWaits(a.announceWait)
		session, err := debugger.LaunchBuild(ctx, pool, submission, handle, a.announceWait)
		if err == nil {
			a.mutex.Lock()
			a.breakpoints.stopOnEntry, a.breakpoints.isDisabled = arguments.StopOnEntry, arguments.NoDebug
			a.mutex.Unlock()
		}
		return pool, session, err
	})
}

// preparePool starts a temporary cluster if there is no configuration, but not for a program that does not compile.
func (a *adapter) preparePool(ctx context.Context, configPath string, nodeCount int, submission client.Submission) (*watchdog.Pool, error) {
	if configPath != "" {
		return watchdog.ConnectPool(configPath)
	}
	if !debugger.IsClientBuild(submission.File) {
		if _, err := client.PrepareBuild(ctx, submission); err != nil {
			return nil, err
		}
	}
	a.announceWait("Starting a temporary cluster of " + debugger.FormatCount(nodeCount, "node") + ".")
	return watchdog.StartTemporaryPool(ctx, nodeCount)
}

func (a *adapter) handleAttach(request *request, arguments attachArguments) (any, error) {
	if arguments.Core != "" {
		return a.requestDump(request, arguments.buildArguments)
	}
	build, err := client.ParseBuildID(string(arguments.Build))
	if err != nil {
		return nil, fmt.Errorf("argument build of attach: %w", err)
	}
	return a.requestBuild(request, arguments.buildArguments, func(ctx context.Context, configPath string, handle func(debugger.Event)) (*watchdog.Pool, *debugger.Session, error) {
		if configPath == "" {
			return nil, nil, fmt.Errorf("attach needs a client configuration; set the argument config or %s", client.ConfigVariable)
		}
		pool, err := watchdog.ConnectPool(configPath)
		if err != nil {
			return nil, nil, err
		}
		pool.AnnounceWaits(a.announceWait)
		session, err := debugger.AttachToBuild(ctx, pool, build, handle)
		return pool, session, err
	})
}

// requestDump opens a session that has no pool.
func (a *adapter) requestDump(request *request, arguments buildArguments) (any, error) {
	return a.requestBuild(request, arguments, func(_ context.Context, _ string, handle func(debugger.Event)) (*watchdog.Pool, *debugger.Session, error) {
		session, err := debugger.OpenDumpFile(arguments.resolvePath(arguments.Core), handle)
		return nil, session, err
	})
}

func (a *adapter) handleConfigurationDone(request *request) (any, error) {
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		a.mutex.Lock()
		wasConfigured := a.isConfigured
		a.isConfigured = true
		a.mutex.Unlock()
		if wasConfigured {
			return nil, errors.New("configurationDone was already received")
		}
		return nil, a.startIfReady(ctx, request)
	})
}

// startIfReady installs the breakpoints and starts the build if request was the later one of
// launch or attach and configurationDone. Its response precedes the first stopped event.
func (a *adapter) startIfReady(ctx context.Context, request *request) error {
	a.mutex.Lock()
	session, isReady := a.session, a.session != nil && a.isConfigured && !a.hasEnded
	a.mutex.Unlock()
	if !isReady {
		return nil
	}
	if err := a.installBreakpoints(ctx); err != nil {
		return err
	}
	a.mutex.Lock()
	a.startRequest = request
	a.mutex.Unlock()
	err := session.StartBuild(ctx)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case err == nil && !a.isStarted:
		if a.confirmStart(); a.stop != nil {
			a.announceStop()
		}
	case err != nil && a.isStarted && ctx.Err() == nil:
		a.writeConsole("Could not confirm the start of the build: " + err.Error())
	}
	a.startRequest = nil
	return err
}

// confirmStart answers startRequest, if there is one. The coordinator starts the build at once, but answers
// only when Raft has that. A stop does not wait for this answer, since it could end in the meantime.
func (a *adapter) confirmStart() {
	if a.startRequest != nil {
		a.sendResponse(a.startRequest, nil, nil)
		a.startRequest, a.isStarted = nil, true
	}
}
