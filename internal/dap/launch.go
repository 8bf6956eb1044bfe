package dap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/localcluster"
	"allstop/internal/pb"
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
	// hasEnded is set once the terminated event is sent.
	hasEnded  bool
	isClosing bool

	// The following are set together, by a successful launch or attach.
	pool    *poolConnection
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
}

func (b buildArguments) resolvePath(path string) string {
	if path == "" || isAbsolutePath(path) {
		return path
	}
	return filepath.Join(b.Cwd, path)
}

type launchArguments struct {
	buildArguments
	Program     string            `json:"program"`
	Params      map[string]string `json:"params"`
	Nodes       int               `json:"nodes"`
	MaxNodes    uint32            `json:"maxNodes"`
	StopOnEntry bool              `json:"stopOnEntry"`
	NoDebug     bool              `json:"noDebug"`
}

type attachArguments struct {
	buildArguments
	Build string `json:"build"`
}

// poolConnection is a client together with the temporary cluster that it may own.
type poolConnection struct {
	*client.Client
	// stopCluster is nil unless the cluster is temporary.
	stopCluster func()
}

func connectPool(configPath string) (*poolConnection, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	poolClient, err := client.New(config)
	if err != nil {
		return nil, err
	}
	return &poolConnection{Client: poolClient}, nil
}

func startTemporaryPool(ctx context.Context, nodeCount int) (*poolConnection, error) {
	configPath, stopCluster, err := localcluster.StartTemporary(ctx, nodeCount)
	if err != nil {
		return nil, fmt.Errorf("start a temporary cluster: %w", err)
	}
	pool, err := connectPool(configPath)
	if err != nil {
		stopCluster()
		return nil, err
	}
	pool.stopCluster = stopCluster
	return pool, nil
}

func (p *poolConnection) releasePool() {
	p.Close()
	if p.stopCluster != nil {
		p.stopCluster()
	}
}

func (a *adapter) handleLaunch(request *request, arguments launchArguments) (any, error) {
	if arguments.Program == "" {
		return nil, errors.New("launch needs the argument program, the path of a .star file")
	}
	submission := client.Submission{
		File: arguments.resolvePath(arguments.Program), Workspace: arguments.resolvePath(arguments.Workspace), Params: arguments.Params,
		Options: &pb.BuildOptions{MaxNodes: arguments.MaxNodes},
	}
	return a.requestBuild(request, arguments.buildArguments, func(ctx context.Context, configPath string, handle func(debugger.Event)) (*poolConnection, *debugger.Session, error) {
		pool, err := a.preparePool(ctx, configPath, cmp.Or(arguments.Nodes, defaultNodeCount), submission)
		if err != nil {
			return nil, nil, err
		}
		session, err := debugger.LaunchBuild(ctx, pool, submission, handle, func(text string) { a.updateState(func() { a.writeConsole(text) }) })
		if err == nil {
			a.mutex.Lock()
			a.breakpoints.stopOnEntry, a.breakpoints.isDisabled = arguments.StopOnEntry, arguments.NoDebug
			a.mutex.Unlock()
		}
		return pool, session, err
	})
}

// preparePool starts a temporary cluster if there is no configuration, but not for a program that does not compile.
func (a *adapter) preparePool(ctx context.Context, configPath string, nodeCount int, submission client.Submission) (*poolConnection, error) {
	if configPath != "" {
		return connectPool(configPath)
	}
	if _, err := client.PrepareBuild(ctx, submission); err != nil {
		return nil, err
	}
	a.updateState(func() {
		a.writeConsole("Starting a temporary cluster of " + debugger.FormatCount(nodeCount, "node") + ".")
	})
	return startTemporaryPool(ctx, nodeCount)
}

func (a *adapter) handleAttach(request *request, arguments attachArguments) (any, error) {
	build, err := client.ParseBuildID(arguments.Build)
	if err != nil {
		return nil, fmt.Errorf("argument build of attach: %w", err)
	}
	return a.requestBuild(request, arguments.buildArguments, func(ctx context.Context, configPath string, handle func(debugger.Event)) (*poolConnection, *debugger.Session, error) {
		if configPath == "" {
			return nil, nil, fmt.Errorf("attach needs a client configuration; set the argument config or %s", client.ConfigVariable)
		}
		pool, err := connectPool(configPath)
		if err != nil {
			return nil, nil, err
		}
		session, err := debugger.AttachToBuild(ctx, pool, build, handle)
		return pool, session, err
	})
}

// sessionOpener may return a pool together with an error; the caller releases it.
type sessionOpener func(ctx context.Context, configPath string, handle func(debugger.Event)) (*poolConnection, *debugger.Session, error)

// requestBuild opens the connection's one session. After a failure the client may try again.
func (a *adapter) requestBuild(request *request, arguments buildArguments, open sessionOpener) (any, error) {
	if a.isBuildRequested {
		return nil, errors.New("this debug session already has a build")
	}
	filter, err := debugger.ParseFilter(arguments.ThreadFilter)
	if err != nil {
		return nil, fmt.Errorf("argument threadFilter: %w", err)
	}
	a.isBuildRequested, a.threadFilter = true, filter
	return enqueueTask(a.commands, request, func(ctx context.Context) (any, error) {
		// Events wait until the adapter knows their session.
		adopted := make(chan struct{})
		defer close(adopted)
		pool, session, err := open(ctx, cmp.Or(arguments.resolvePath(arguments.Config), a.options.ConfigPath), func(event debugger.Event) {
			<-adopted
			a.handleEvent(event)
		})
		if err != nil {
			if pool != nil {
				pool.releasePool()
			}
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.isBuildRequested = false
			return nil, err
		}
		a.mutex.Lock()
		a.pool, a.session = pool, session
		if !a.editor.cachesThreads {
			session.AcceptSummaries()
		}
		a.sources = newSourceMap(session.GetProgram(), cmp.Or(session.GetWorkspace(), arguments.resolvePath(arguments.Workspace)))
		a.writer.writeEvent("allstop/build", client.NewBuildSummary(session.GetInitialStatus()))
		a.writeConsole(fmt.Sprintf("Debugging build %s. Enter %shelp in the debug console for whole-build reports.", client.FormatBuildID(session.GetBuild()), commandPrefix))
		a.verifyEarlyBreakpoints()
		a.requestConfiguration()
		a.mutex.Unlock()
		return nil, a.startIfReady(ctx, request)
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
