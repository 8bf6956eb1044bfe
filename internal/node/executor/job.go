package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/filetree"
	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
	"allstop/internal/exec/actioncache"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/store/artifact"
)

var queuedCommandCount = metrics.Factory.NewGauge(prometheus.GaugeOpts{
	Name: "allstop_node_commands_queued", Help: "Commands that wait for CPU slots.",
})

// Job is one execution of a command request.
type Job struct {
	Request *pb.CommandRequest
	// Producer goes into the handles of the outputs.
	Producer *pb.ThreadRef
	// HandleStart is called just before the process starts, and HandleExit when it has ended.
	HandleStart func()
	HandleExit  func(*pb.CommandResult)
	// ForceReason, unless empty, is why the command runs whatever the cache holds.
	ForceReason string
	// HasMoved is set if the job's thread has left its first shard, and so cannot move to a free CPU slot.
	HasMoved bool

	// FollowsShownCrash keeps debuggers from stopping at a crash. The host sets IsCrashShown once one has.
	FollowsShownCrash, IsCrashShown bool
	// ShownCrashes gets from the host the crashes of this command at which debuggers have stopped, on any node.
	ShownCrashes ShownCrashes

	// rank orders the jobs that wait for CPU slots. It is 0 for a regeneration, which other jobs wait for.
	rank uint64
	// admitted closes when the job may fetch its inputs.
	admitted chan struct{}
	// regeneratedArtifact is nil unless the job is a regeneration.
	regeneratedArtifact *pb.ArtifactRef
	// memberCount is what countMembers returned before the command started.
	memberCount int
	// commandHash is 0 until the job has an output.
	commandHash uint64
	// tree is nil unless Request has a view. lostPaths are its files that an earlier attempt found lost.
	tree      *filetree.Tree
	lostPaths []string
	action    actioncache.Action
	// userRun is nil unless Request is a call of run_on_user_files.
	userRun *userRun
	// runReason is why the cache did not answer.
	runReason string
	// startTime precedes the start of the process.
	startTime time.Time
	// hasOutgrownVolume is set once a run has written more than fits into memory.
	hasOutgrownVolume bool
	// lostCrash is nil unless the crash of an earlier run has replaced the result of the last one.
	lostCrash *pb.NativeCrash
	// startError is empty unless the program of the last run could not be executed.
	startError string
	// keepsSlots is set once a run has failed after a yield.
	keepsSlots bool
	// subject is nil unless debuggers can examine the command.
	subject *commanddebug.Subject

	mu      sync.Mutex
	command *command.Command
	result  *pb.CommandResult
}

// GetCommand returns nil until the job has its CPU slots. No process of the job exists before that. j may be nil.
func (j *Job) GetCommand() *command.Command {
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.command
}

// GetOutputSize returns the size of the output that the job holds after the end of its process.
func (j *Job) GetOutputSize() int {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.result.SizeVT()
}

// readOutput returns the output of the process so far.
func (j *Job) readOutput() (stdout, stderr []byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.command != nil && j.result == nil {
		return j.command.ReadOutput()
	}
	return j.result.GetStdout(), j.result.GetStderr()
}

func (j *Job) setProgress(process *command.Command, result *pb.CommandResult) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.command, j.result = process, result
}

// RunJob runs an enqueued job to its end, or until ctx ends. The job holds no CPU slot while its inputs arrive in
// the node's store, and takes no disk space of its own until it has one.
func (e *Executor) RunJob(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	if len(job.Request.View.GetHints()) > 0 {
		return e.runOnUserFiles(ctx, job)
	}
	if result, err := e.stageJob(ctx, job); result != nil || err != nil {
		return result, err
	}
	return e.runStagedJob(ctx, job)
}

// prepareJob returns the result of job if the cache has it. Otherwise it fetches the job's inputs, and returns nil.
func (e *Executor) prepareJob(ctx context.Context, job *Job, requestTime time.Time) (result *pb.CommandResult, err error) {
	if job.userRun != nil {
		return e.prepareUserRun(ctx, job)
	}
	if request := job.Request.View; request != nil {
		if job.tree, err = e.views.LoadTree(ctx, request); err != nil {
			return nil, err
		}
	}
	job.action = actioncache.Action{Cache: e.Shared.Cache, Views: e.views, Build: e.Build, User: e.submission.Load().owner, Request: job.Request, RequestTime: requestTime}
	if result, job.runReason = job.action.FindResult(ctx, job.tree, job.ForceReason); result != nil {
		for _, output := range result.Outputs {
			job.setOrigin(output.Artifact)
		}
		return result, nil
	}
	e.views.PrefetchTools(job.tree, job.Request.View.GetTools())
	return nil, e.fetchInputs(ctx, job)
}

// runStagedJob begins again if an input turns out to be lost or corrupt, because its regeneration may need the job's slots.
func (e *Executor) runStagedJob(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	for count := 0; ; {
		result, err := e.executeWithRetries(ctx, job)
		if !job.recordLostInput(err) {
			count++
		}
		if !errors.Is(err, artifact.ErrLost) || count == maxRegenerationCount {
			return result, err
		}
		if err := e.fetchInputs(ctx, job); err != nil {
			return nil, err
		}
	}
}

func (e *Executor) fetchInputs(ctx context.Context, job *Job) error {
	return e.retryAttempts(ctx, job, func() error {
		if job.tree != nil {
			return e.fetchPredictedFiles(ctx, job)
		}
		return forEachInput(ctx, job.Request.Inputs, func(ctx context.Context, input *pb.CommandFile) error {
			return e.UseArtifacts(ctx, e.Artifacts.PrefetchArtifact, input.Artifact)
		})
	})
}

func forEachInput(ctx context.Context, inputs []*pb.CommandFile, use func(context.Context, *pb.CommandFile) error) error {
	return forEachInParallel(ctx, inputs, func(ctx context.Context, input *pb.CommandFile) error {
		if err := use(ctx, input); err != nil {
			return fmt.Errorf("input %q: %w", input.Path, err)
		}
		return nil
	})
}

func (e *Executor) executeInSlot(ctx context.Context, job *Job) (result *pb.CommandResult, err error) {
	process, err := e.Commands.NewCommand()
	if err != nil {
		return nil, err
	}
	defer func() {
		result, err = job.discardFailureAfterYield(process, result, err)
		e.finishCommand(job, process, result)
	}()
	slotCount, memoryMiB := computeReservation(e.Node, job.Request)
	if err := e.acquireSlots(ctx, job, process, slotCount); err != nil {
		return nil, err
	}
	if err := e.createDirectory(job, process, slotCount); err != nil {
		return nil, err
	}
	releaseDirectory, err := process.RetainDirectory()
	if err != nil {
		return nil, err
	}
	defer releaseDirectory()
	if job.Request.View == nil {
		if err := e.copyInputs(ctx, job.Request, process.GetDirectory()); err != nil {
			return nil, err
		}
		job.memberCount = countMembers(job.Request, process.GetDirectory(), false)
	}
	result = &pb.CommandResult{Node: e.Node.Peer.Name, MemoryLimitMib: memoryMiB, RunReason: job.runReason}
	description := command.Process{Argv: job.Request.Argv, Env: job.Request.Env, WorkPath: job.Request.Cwd, MemoryLimit: int64(memoryMiB) << 20}
	description.LayerDirectory = process.GetLayerDirectory()
	session, err := e.startSession(ctx, job, process, &description)
	if err != nil {
		return nil, err
	}
	e.exposeCommand(job, process, session)
	if err = e.runUntilRefusal(ctx, job, process, description, result); session != nil {
		if err = cmp.Or(session.EndTransfers(), err); process.GetExit().HasUncheckedWrites {
			session.RecordUncheckedWrites()
		}
		if process.GetExit().MayHaveShortTransfer {
			session.RecordShortTransfer()
		}
	}
	if err == nil {
		err = process.MoveCoreFiles(job.Request.Outputs)
	}
	switch {
	case err != nil:
	case job.userRun != nil:
		err = e.storeUserChanges(ctx, job, process, result)
	case job.tree != nil:
		err = e.storeChanges(job, session, result)
	default:
		err = e.storeOutputs(job, process, result)
	}
	if err := cmp.Or(checkDiskLimit(process), err); err != nil {
		return nil, err
	}
	job.action.AddResult(ctx, session, result)
	return result, nil
}

// closeCommand does not wait for the removal of the directory of a command that has ended.
func closeCommand(process *command.Command) {
	select {
	case <-process.Done():
		go process.Close()
	default:
		process.Close()
	}
}

func (e *Executor) acquireSlots(ctx context.Context, job *Job, process *command.Command, slotCount int) error {
	queuedCommandCount.Inc()
	defer queuedCommandCount.Dec()
	if job.keepsSlots {
		process.KeepSlots()
	}
	requestTime := time.Now()
	if err := process.AcquireSlots(ctx, slotCount, job.rank); err != nil {
		return err
	}
	e.recordSlotWait(time.Since(requestTime))
	if job.Request.View.GetPriority() > 0 {
		process.RequestEarlyPriority()
	}
	// The host cancels a job without a command in order to run it on another node. It does so under the lock that
	// HandleSlotChange takes, so either it sees the command, or this function sees the cancellation.
	job.setProgress(process, nil)
	e.Host.HandleSlotChange()
	return ctx.Err()
}

// runProcess starts process and fills in result once it has ended. It kills it when ctx ends, and ends it when the build clock
// reaches its timeout, also during a start that blocks.
func (e *Executor) runProcess(ctx context.Context, job *Job, process *command.Command, description command.Process, result *pb.CommandResult) error {
	request := job.Request
	stopTimeout := func() bool { return false }
	expire, held := job.getTimeoutAction(process)
	description.HandlePrepared = func() {
		if job.HandleStart(); request.TimeoutNs >= 0 {
			stopTimeout = e.startTimeout(job, process.GetYieldDuration, expire)
		}
	}
	defer context.AfterFunc(ctx, process.KillProcesses)()
	job.startTime, job.startError = time.Now(), ""
	err := process.StartProcess(ctx, description)
	exit := command.Exit{Code: command.KilledExitCode, IsKilledOnRequest: true}
	hasCleanedUp := false
	if err == nil {
		select {
		case <-process.Done():
			exit = process.GetExit()
		case <-held:
			// Any other command stays frozen for debuggers.
			if hasCleanedUp = process.HandlesTimeout() && process.EndHeldProcesses(ctx); hasCleanedUp {
				exit.Code = command.TerminatedExitCode
			}
		}
		result.ExitCode, result.OutOfMemory = int32(exit.Code), exit.IsOutOfMemory
		if result.Stdout, result.Stderr = process.ReadOutput(); exit.IsSupervisorLost {
			err = command.ErrSupervisorLost
		} else if exit.HasOutgrownVolume {
			err, job.hasOutgrownVolume = command.ErrVolumeOutgrown, true
		}
	} else if failure, isProgramError := errors.AsType[command.ProgramError](err); isProgramError {
		job.startError = err.Error()
		result.ExitCode, result.Stderr, err = int32(failure.ExitCode), fmt.Appendln(nil, err), nil
	}
	hasExpired := stopTimeout()
	if hasExpired && errors.Is(err, command.ErrKilled) {
		result.ExitCode, err = command.KilledExitCode, nil
	}
	// After a stall of the agent, the timeout of a command that has ended by itself may expire before its exit is read.
	result.TimedOut = hasCleanedUp || hasExpired && exit.IsKilledOnRequest && result.ExitCode == command.KilledExitCode && !result.OutOfMemory
	job.lostCrash = job.ShownCrashes.replaceResult(result)
	// The copy leaves out the outputs, which are added to result without the job's lock.
	job.setProgress(process, &pb.CommandResult{Stdout: result.Stdout, Stderr: result.Stderr})
	job.HandleExit(result)
	e.Host.HandleSlotChange()
	return cmp.Or(ctx.Err(), err)
}
