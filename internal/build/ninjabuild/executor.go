package ninjabuild

import (
	"context"
	"errors"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
	"allstop/internal/language/ninja"
)

// ErrUnavailable is wrapped by an error of Executor.BeginPlan to make the engine print that error and run all
// remaining plans with a LocalExecutor.
var ErrUnavailable = errors.New("the pool is unavailable")

// ErrNotStarted is returned by the waiting functions of a Job, and then by RunJob, once the failure limit is reached or
// an edge that the job needs has ended without its outputs.
var ErrNotStarted = errors.New("the job was not started")

// Executor runs the commands of a build. The engine decides which, prints their results and writes the logs.
type Executor interface {
	// BeginPlan precedes the first job of a plan, and is not called if there is no work. An invocation has one plan for
	// each regeneration of the manifest, and then one for the targets.
	BeginPlan(ctx context.Context, plan *Plan) error
	// ChooseQueue is called once for each job, on the engine's goroutine, when all that it needs has been released. The job has no
	// Command, DiscoveredInputs and StartTime yet.
	ChooseQueue(job *Job) Queue
	// GetRemoteCapacity returns how many jobs of RemoteQueue may hold a slot, at least 1. It is asked before each start.
	GetRemoteCapacity() int
	// RunJob is called on one goroutine for each job, and returns once the outputs and the depfile are on disk. A failed
	// command is a Result; an error ends the build. When ctx ends, RunJob ends the command and returns an error.
	RunJob(ctx context.Context, job *Job) (*Result, error)
	// ExpediteJobs is called on the engine's goroutine with released jobs whose outputs the engine itself needs on disk.
	ExpediteJobs(jobs []*Job)
	// RunEffect calls effect, and waits first while the build is stopped. Between BeginPlan and EndPlan the engine prints
	// and writes only inside effects, one at a time. An error means that effect was not called, and ends the build.
	RunEffect(ctx context.Context, effect func()) error
	// EndPlan follows a successful BeginPlan once every RunJob has returned. outcome is nil if the plan is complete, a
	// *FailureError if commands have failed, and otherwise the cause of the end. ctx outlives an interrupt.
	EndPlan(ctx context.Context, outcome error) error
}

// Queue selects what a job waits for. -j and Ninja's pools bound the jobs of both queues together.
type Queue int

const (
	// LocalQueue starts a job once its prerequisites are on disk, within Ninja's default for -j, -l and a jobserver.
	LocalQueue Queue = iota
	// RemoteQueue starts a job once its prerequisites are released, within Executor.GetRemoteCapacity.
	RemoteQueue
)

// Plan lists the edges that may run. restat can remove some, and dyndep files can add others.
type Plan struct {
	// Directory is the build directory: absolute, and without symbolic links. Relative paths start there.
	Directory string
	// Graph may be read only during BeginPlan, because dyndep files change it. The position, rule and name of an edge are constant.
	Graph *ninja.Graph
	// IsRegeneration is set if the plan brings the manifest up to date.
	IsRegeneration bool
	// Edges has each edge after those that it waits for. It includes phony and up-to-date edges that lie between others.
	Edges []*PlannedEdge
	// Environment is the whole environment of local commands, which includes Options.Env.
	Environment []string
	// ReadFileClock returns the modification time that a file in the build directory would get now. It may lag behind
	// time.Now. It is safe for concurrent use, and writes Ninja's lock file.
	ReadFileClock func() time.Time
	// Drained closes once no further job will start, and each one that has not returned has released its dependents.
	Drained <-chan struct{}
}

// PlannedEdge is an edge of a plan.
type PlannedEdge struct {
	*ninja.Edge
	// HasCommand is false for an edge that is phony or up to date, and only passes on the order of others.
	HasCommand bool
	// Parent is the first edge that needed this one, or nil for a target.
	Parent *PlannedEdge
	// Producers lists the edges of the plan that this one waits for.
	Producers []*PlannedEdge
	// Duration is that of the last run, or an estimate. CriticalPath adds the longest chain of edges that wait for this one.
	Duration, CriticalPath time.Duration
	// HasOutputs is set if all outputs exist, and HasHistory if Duration is no estimate.
	HasOutputs, HasHistory bool
	// IsTarget is set if the user has asked for one of its outputs, or if it is a validation.
	IsTarget bool
}

// Job is one run of an edge's command. The directories of its outputs and its response file exist.
// Paths are spelled as in the manifest: absolute, or relative to Plan.Directory.
type Job struct {
	// Edge is constant while the job runs, but Node.Producer of its nodes is not.
	Edge *ninja.Edge
	// Command is the argument of /bin/sh -c.
	Command string
	// Argv runs Command on this machine, and Observer, unless nil, must get its paths. Both are set once the job has a slot of LocalQueue.
	Argv     []string
	Observer intercept.Handler
	// Inputs has the explicit and implicit inputs. DiscoveredInputs are those in the depfile of the last run.
	Inputs, OrderOnlyInputs, DiscoveredInputs, Outputs []string
	// Depfile and ResponseFile may be empty. The engine reads and removes them.
	Depfile, ResponseFile, ResponseFileContent string
	UsesConsole                                bool
	// IsRestat is set if the engine compares the modification times of the outputs before and after the command.
	IsRestat bool
	// HoldsDependents is set for an edge with restat, and for one that writes a dyndep file. Their dependents wait for RunJob.
	// RunJob may set it before it calls ReleaseDependents.
	HoldsDependents bool
	// CriticalPath is as in PlannedEdge. The job with the longest should run first.
	CriticalPath time.Duration
	// Reason says why the edge is out of date.
	Reason string
	// StartTime is Plan.ReadFileClock just before RunJob.
	StartTime time.Time
	// ReleaseDependents declares that the command has succeeded, although its outputs are not on disk yet, so that the engine
	// may start the jobs that need them. If the job then fails, those get ErrNotStarted.
	// It also frees the job's slot, and does only that if HoldsDependents is set.
	// It does not block, and may be called once, during RunJob.
	ReleaseDependents func()
	// SwitchToLocal releases the job's slot, and waits as a job of LocalQueue does. It updates StartTime.
	SwitchToLocal func(ctx context.Context) error
	// Requeue is SwitchToLocal for a job that stays in RemoteQueue: it gets a slot again once its prerequisites are on disk.
	Requeue func(ctx context.Context) error
	// WaitForPrerequisites returns nil once every edge that this one needs is on disk and logged.
	WaitForPrerequisites func(ctx context.Context) error
	// ListPrerequisites returns the jobs that this one needs, directly or through edges that do not run, and that have been
	// released but not logged. It may be called only during ChooseQueue.
	ListPrerequisites func() []*Job

	// ticket, if set, makes a LocalExecutor start processes in the order of their jobs, as Ninja does.
	ticket *startTicket
}

// Result is the end of a command.
type Result struct {
	// ExitCode is that of GetExitCode. 130 interrupts the build.
	ExitCode int
	// Output is stdout and stderr, merged. It is empty for a console job.
	Output []byte
	// IsRemote is set if the outputs come from the pool, and IsCached if no command ran there.
	IsRemote, IsCached bool
	// IsOmitted is set if the outputs have stayed on the pool, so that the edge remains out of date.
	IsOmitted bool
	// InputTime, unless zero, replaces Job.StartTime in Ninja's log: the outputs reflect every change of an input until then.
	// The edge stays out of date if an input has a later modification time, so it must not precede that of an installed input.
	InputTime time.Time
	// Duration, unless zero, is how long the command took without waiting for a slot. It orders the next build.
	Duration time.Duration
	// These are the absolute paths that an observed command has found and not found. The edge is out of date once one of
	// them changes. The engine ignores the job's depfile and response file among them, and the outputs of all edges.
	UsedPaths, MissedPaths []string
	// Listings have the entries that an observed command has seen in each directory that it has listed.
	Listings []*pb.FileFact
	// Changes are the paths that an observed command has written or removed.
	Changes []*pb.FileFact
	// HasChanged reports whether one of UsedPaths, which now has stamp, differs from what the command has found. It is nil for a local command.
	HasChanged func(path string, stamp filestamp.Stamp) bool
}

// FailureError is the outcome of a plan in which commands have failed.
type FailureError struct {
	// Reason is Ninja's, such as "subcommand failed".
	Reason string
	// Outputs has the first output of each edge that failed.
	Outputs []string
	// ExitCode is that of the last command that failed.
	ExitCode int
}

func (e *FailureError) Error() string { return e.Reason }

// exitInterrupted is the shell's code for SIGINT.
const exitInterrupted = 130

// GetExitCode returns Ninja's code for the end of a command: 130 after SIGINT, SIGTERM or SIGHUP, and 128 plus any other signal.
func GetExitCode(exit command.Exit) int {
	switch signal := exit.Signal; signal {
	case 0:
		return exit.Code
	case syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP:
		return exitInterrupted
	default:
		return 128 + int(signal)
	}
}
