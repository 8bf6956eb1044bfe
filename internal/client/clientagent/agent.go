// Package clientagent makes the process that submits a build a member of that build. Threads call it with call_client and
// run_on_client, nodes send it queries, and it takes part in every stop: its gate closes, its commands freeze, and it reports.
//
// Everything from the pool is data for the handlers in Config. The agent itself starts a program only in RunCommand, and
// for a shell or GDB that the same user asks for on its local socket.
package clientagent

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"

	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/net/transport"
)

// errBuildEnded is the cause of the agent's regular end.
var errBuildEnded = errors.New("the build has ended")

// Config holds the dependencies of an Agent.
type Config struct {
	// Pool supplies the addresses and credentials. The agent opens its own connections, from New on.
	Pool *client.Client
	// Commands is the group in which RunCommand runs. The agent freezes it during a stop, and closes it at its end.
	Commands *command.Group
	// HandleCall runs once for each call, in its own goroutine, and never starts during a stop. An error fails the builtin,
	// and a nil answer is None.
	// ctx ends when the thread is cancelled or restarted, or the agent ends. The thread's next call waits for the return.
	// A stop does not pause the handler, so whatever it does that a user can observe belongs into RunEffect or RunCommand.
	HandleCall func(ctx context.Context, call *Call) (answer starlark.Value, err error)
	// HandleQuery runs concurrently, also during a stop, and may get a query more than once.
	HandleQuery func(ctx context.Context, query []byte) (answer []byte, err error)
	// HandleThreadEnd, unless nil, runs as an effect at least once for each thread that has ended, unless the build ends first.
	HandleThreadEnd func(thread ids.Thread)
	// CanSendFile is as in commanddebug.Config.
	CanSendFile func(path string) bool
	// CanSendOutput, unless nil, reports whether the output of the command argv may reach the pool.
	CanSendOutput func(argv []string, output []byte) bool
	// CanLeave, unless nil, reports whether the work could go on without the build. An idle agent then waits for no long outage.
	CanLeave func() bool
	// ReadSource and MatchesModule are as in commanddebug.Subject.
	ReadSource    func(ctx context.Context, frame *pb.NativeFrame, sizeLimit int) (clientPath string, content []byte)
	MatchesModule func(ctx context.Context, candidate *pb.SourceCandidate) bool
}

// frameQueue holds the frames for one stream to the coordinator.
type frameQueue = transport.SendQueue[*pb.NodeFrame]

// Agent is the client agent of one build. It is safe for concurrent use.
type Agent struct {
	config Config
	key    []byte
	// ctx ends when the build has ended, the pool is lost, or Close is called.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// done closes after ctx, once all commands are dead.
	done chan struct{}
	// wasIdle is set before done closes.
	wasIdle bool
	// controlPool and bulkPool each carry one stream.
	controlPool, bulkPool *client.Client
	// streams counts the goroutines of JoinBuild.
	streams  sync.WaitGroup
	gate     *gate
	calls    *callTable
	debugger *commanddebug.Service
	// failures maps the id of a thread to the command.Process of its last command that failed.
	failures sync.Map
	// firstCrashes maps a thread id to its firstCrash.
	firstCrashes sync.Map
	// endCause is nil until SetEndCause.
	endCause atomic.Pointer[command.EndCause]
	// build is set by JoinBuild.
	build ids.Build
}

// New returns an agent whose gate is closed until its build runs. The caller must close it.
func New(config Config) (*Agent, error) {
	a := &Agent{config: config, key: []byte(rand.Text()), done: make(chan struct{}), gate: newGate(config.Commands), calls: newCallTable()}
	a.debugger = newDebugger()
	a.debugger.CanSendFile = config.CanSendFile
	stopSessions, err := serveSessions(getSocketName(a.GetKeyDigest()), a.debugger)
	if err != nil {
		return nil, err
	}
	if err := a.openPools(); err != nil {
		stopSessions()
		return nil, err
	}
	a.ctx, a.cancel = context.WithCancelCause(context.Background())
	go func() {
		retention, endRetention := context.WithCancel(context.Background())
		context.AfterFunc(a.ctx, func() {
			a.saveFailures()
			endRetention()
		})
		a.debugger.ExpireSubjects(retention)
		stopSessions()
		a.wasIdle = a.isIdle()
		a.interruptCommands()
		config.Commands.Close()
		a.gate.openPermanently()
		close(a.done)
	}()
	return a, nil
}

func newDebugger() *commanddebug.Service {
	return commanddebug.NewService(commanddebug.Config{NodeName: ids.ClientNode, IsDiskFull: func() bool { return false }})
}

// GetKeyDigest returns the value of pb.BuildOptions.ClientKeyDigest for the submission.
func (a *Agent) GetKeyDigest() []byte {
	digest := sha256.Sum256(a.key)
	return digest[:]
}

// Done returns a channel that closes once the agent has ended and its commands are dead.
func (a *Agent) Done() <-chan struct{} { return a.done }

// Err returns why the agent has ended. It returns nil if it has not, or if the reason is the end of its build.
func (a *Agent) Err() error {
	if err := context.Cause(a.ctx); !errors.Is(err, errBuildEnded) {
		return err
	}
	return nil
}

// WasIdle reports, once Done has closed, whether the agent's end has killed no command, and has met neither a stop nor a debugger.
// Only then may its work go on without the build.
func (a *Agent) WasIdle() bool { return a.wasIdle }

func (a *Agent) isIdle() bool {
	return !a.gate.isClosedOrDebugged() && len(a.calls.listCommands()) == 0
}

// HasEnded reports whether the agent has begun to end, for whatever reason.
func (a *Agent) HasEnded() bool { return a.ctx.Err() != nil }

// LeaveBuild ends the agent with cause as its Err, unless NeedsPool holds.
func (a *Agent) LeaveBuild(cause error) {
	if !a.NeedsPool() {
		a.cancel(cause)
	}
}

// NeedsPool reports whether the agent has not ended, and would wait for a long outage.
func (a *Agent) NeedsPool() bool {
	return a.ctx.Err() == nil && (a.config.CanLeave == nil || !a.config.CanLeave() || !a.isIdle())
}

// Close kills the agent's commands and leaves the build, which the caller should have ended.
func (a *Agent) Close() {
	a.cancel(context.Canceled)
	<-a.done
	a.streams.Wait()
	a.controlPool.Close()
	a.bulkPool.Close()
}

// RunEffect calls effect once the gate is open or the agent has ended, unless ctx ends first. A stop is confirmed only
// after effect has returned, so effect must be brief, and must not wait for RunEffect, RunCommand or a thread.
func (a *Agent) RunEffect(ctx context.Context, effect func()) error {
	return a.gate.runEffect(ctx, effect)
}
