// Package poolexecutor runs the plan of a Ninja build as one build on the pool, in which every edge is a thread.
//
// The client stays in charge: ninjabuild decides what runs, and threads.star only spawns what this package hands it. An understood
// command runs on its thread's node. The client accepts its result if all that it used is the same on the user's machine, releases
// its dependents at once, and installs its outputs after those of its prerequisites. Every other command runs on the client,
// and so does any that the pool cannot complete. journal/ninja-pool.md has the reasons.
package poolexecutor

import (
	"context"
	"errors"

	"allstop/internal/client"
	"allstop/internal/ninjabuild"
	"allstop/internal/pb"
)

// Config describes one invocation.
type Config struct {
	// OpenPool is called at most once, when there is work. The caller closes the client.
	OpenPool func(ctx context.Context) (*client.Client, error)
	// Options may be nil. A build with a debug session does not go on without its pool.
	Options *pb.BuildOptions
	// Labels selects the nodes.
	Labels map[string]string
	// RemotePatterns adds to the patterns in the project's files.
	RemotePatterns []string
	// Workspaces lists further directories of the project.
	Workspaces []string
	// IsLocalOnly keeps all commands on the client.
	IsLocalOnly  bool
	IgnoresCache bool
	// CapturesConsole keeps console edges from the terminal, which belongs to something else.
	CapturesConsole bool
	// LogsOutput copies the output of commands to the build's log.
	LogsOutput bool

	// OnSubmit may be nil. It gets the build before any edge starts, and its error ends the build.
	OnSubmit func(status *pb.BuildStatus, program *pb.Program) error
}

// Executor implements ninjabuild.Executor for one invocation.
type Executor struct {
	// Executor is that of the present plan.
	ninjabuild.Executor
	config  Config
	options ninjabuild.Options
	// local runs the regeneration of the manifest, and whatever is left after the loss of the pool.
	local *ninjabuild.LocalExecutor
	// build is nil until the plan of the targets has begun on the pool.
	build *build
}

// NewExecutor returns an executor for ninjabuild.RunBuild with options. It has not connected to anything.
func NewExecutor(options ninjabuild.Options, config Config) *Executor {
	return &Executor{config: config, options: options, local: &ninjabuild.LocalExecutor{Stdin: options.Stdin, Stdout: options.Stdout, Stderr: options.Stderr}}
}

// BeginPlan submits a build, unless plan only regenerates the manifest.
func (e *Executor) BeginPlan(ctx context.Context, plan *ninjabuild.Plan) error {
	if err := e.local.BeginPlan(ctx, plan); err != nil || plan.IsRegeneration {
		e.Executor = e.local
		return err
	}
	b := newBuild(e, plan)
	if err := b.BeginPlan(ctx, plan); err != nil {
		return errors.Join(err, e.local.EndPlan(ctx, err))
	}
	e.Executor, e.build = b, b
	return nil
}

// GetStatus returns the last known status of the build on the pool, or nil if there was none. The plan must have ended.
func (e *Executor) GetStatus() *pb.BuildStatus {
	if e.build == nil {
		return nil
	}
	return e.build.status
}

// GetSummary describes the build of GetStatus.
func (e *Executor) GetSummary() Summary { return e.build.statistics.summarizePlan(e.build.plan) }
