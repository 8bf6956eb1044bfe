package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"allstop/internal/artifact"
	"allstop/internal/command"
	"allstop/internal/pb"
)

var queuedCommandCount = promauto.NewGauge(prometheus.GaugeOpts{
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

	// rank orders the jobs that wait for CPU slots. It is 0 for a regeneration, which other jobs wait for.
	rank uint64
	// admitted closes when the job may fetch its inputs.
	admitted chan struct{}

	mu      sync.Mutex
	command Command
	result  *pb.CommandResult
}

// GetCommand returns nil until the job has its CPU slots. No process of the job exists before that. j may be nil.
func (j *Job) GetCommand() Command {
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

func (j *Job) setProgress(process Command, result *pb.CommandResult) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.command, j.result = process, result
}

// RunJob runs an enqueued job to its end, or until ctx ends. The job holds no CPU slot while its inputs arrive in
// the node's store, and takes no disk space of its own until it has one.
func (e *Executor) RunJob(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	if err := e.stageInputs(ctx, job); err != nil {
		return nil, err
	}
	return e.runStagedJob(ctx, job)
}

// runStagedJob begins again if a stored input turns out to be corrupt, because its regeneration may need the job's slots.
func (e *Executor) runStagedJob(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	for count := 1; ; count++ {
		if result, err := e.executeInSlot(ctx, job); !errors.Is(err, artifact.ErrLost) || count == maxRegenerationCount {
			return result, err
		}
		if err := e.fetchInputs(ctx, job.Request); err != nil {
			return nil, err
		}
	}
}

func (e *Executor) fetchInputs(ctx context.Context, request *pb.CommandRequest) error {
	return forEachInput(ctx, request, func(ctx context.Context, input *pb.CommandFile) error {
		return e.UseArtifacts(ctx, e.Artifacts.PrefetchArtifact, input.Artifact)
	})
}

func forEachInput(ctx context.Context, request *pb.CommandRequest, use func(context.Context, *pb.CommandFile) error) error {
	return forEachInParallel(ctx, request.Inputs, func(ctx context.Context, input *pb.CommandFile) error {
		if err := use(ctx, input); err != nil {
			return fmt.Errorf("input %q: %w", input.Path, err)
		}
		return nil
	})
}

func (e *Executor) executeInSlot(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	process, err := e.Commands.NewCommand()
	if err != nil {
		return nil, err
	}
	defer closeCommand(process)
	slotCount, memoryMiB := computeReservation(e.Node, job.Request)
	if err := e.acquireSlots(ctx, job, process, slotCount); err != nil {
		return nil, err
	}
	if err := e.populateDirectory(ctx, job, process); err != nil {
		return nil, err
	}
	result := &pb.CommandResult{Node: e.Node.Peer.Name, MemoryLimitMib: memoryMiB}
	if err := e.runProcess(ctx, job, process, result); err != nil {
		return nil, err
	}
	return result, e.storeOutputs(job, process, result)
}

func (e *Executor) populateDirectory(ctx context.Context, job *Job, process Command) error {
	request := job.Request
	err := process.CreateDirectory(func() []byte {
		// A regeneration has the same key. The handles of the inputs also name nodes, which may differ.
		key := fmt.Appendf(nil, "%d %d %q %q", e.Build, job.Producer.GetId(), request.Argv, request.Env)
		for _, input := range request.Inputs {
			key = append(key, input.Artifact.Digest...)
		}
		return key
	})
	if err != nil {
		return err
	}
	for _, path := range request.Outputs {
		if err := os.MkdirAll(filepath.Join(process.GetDirectory(), filepath.Dir(path)), 0o755); err != nil {
			return fmt.Errorf("output %q: %w", path, err)
		}
	}
	return forEachInput(ctx, request, func(ctx context.Context, input *pb.CommandFile) error {
		return e.Artifacts.CopyToFile(ctx, e.Build, input.Artifact, filepath.Join(process.GetDirectory(), input.Path))
	})
}

// closeCommand does not wait for the removal of the directory of a command that has ended.
func closeCommand(process Command) {
	select {
	case <-process.Done():
		go process.Close()
	default:
		process.Close()
	}
}

func (e *Executor) acquireSlots(ctx context.Context, job *Job, process Command, slotCount int) error {
	queuedCommandCount.Inc()
	defer queuedCommandCount.Dec()
	if err := process.AcquireSlots(ctx, slotCount, job.rank); err != nil {
		return err
	}
	// The host cancels a job without a command in order to run it on another node. It does so under the lock that
	// HandleSlotChange takes, so either it sees the command, or this function sees the cancellation.
	job.setProgress(process, nil)
	e.Host.HandleSlotChange()
	return ctx.Err()
}

// runProcess starts process and fills in result once it has ended. It kills it when ctx ends or the build clock
// reaches its timeout, also during a start that blocks.
func (e *Executor) runProcess(ctx context.Context, job *Job, process Command, result *pb.CommandResult) error {
	request := job.Request
	stopTimeout := func() bool { return false }
	handlePrepared := func() {
		if job.HandleStart(); request.TimeoutNs >= 0 {
			stopTimeout = e.Host.StartTimeout(request.TimeoutNs, process.KillProcesses)
		}
	}
	defer context.AfterFunc(ctx, process.KillProcesses)()
	err := process.StartProcess(ctx, command.Process{
		Argv: request.Argv, Env: request.Env, MemoryLimit: int64(result.MemoryLimitMib) << 20,
		HandlePrepared: handlePrepared,
	})
	if err == nil {
		<-process.Done()
		exit := process.GetExit()
		result.ExitCode, result.OutOfMemory = int32(exit.Code), exit.IsOutOfMemory
		result.Stdout, result.Stderr = process.ReadOutput()
	} else if failure, isProgramError := errors.AsType[command.ProgramError](err); isProgramError {
		result.ExitCode, result.Stderr, err = int32(failure.ExitCode), fmt.Appendln(nil, err), nil
	}
	hasExpired := stopTimeout()
	if hasExpired && errors.Is(err, command.ErrKilled) {
		result.ExitCode, err = command.KilledExitCode, nil
	}
	result.TimedOut = hasExpired && result.ExitCode != 0 && !result.OutOfMemory
	// The copy leaves out the outputs, which are added to result without the job's lock.
	job.setProgress(process, &pb.CommandResult{Stdout: result.Stdout, Stderr: result.Stderr})
	job.HandleExit(result)
	e.Host.HandleSlotChange()
	return cmp.Or(ctx.Err(), err)
}

// storeOutputs treats an invalid output of a failed command as missing, because the failure is the cause to report.
func (e *Executor) storeOutputs(job *Job, process Command, result *pb.CommandResult) error {
	for _, path := range job.Request.Outputs {
		file, err := process.OpenOutput(path)
		if errors.Is(err, fs.ErrNotExist) || err != nil && result.ExitCode != 0 {
			continue
		}
		var ref *pb.ArtifactRef
		if err == nil {
			ref, err = e.storeOutput(file)
		}
		if err != nil {
			return fmt.Errorf("output %q: %w", path, err)
		}
		ref.Producer = job.Producer
		result.Outputs = append(result.Outputs, &pb.CommandFile{Path: path, Artifact: ref})
	}
	return nil
}

// storeOutput closes file.
func (e *Executor) storeOutput(file *os.File) (*pb.ArtifactRef, error) {
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return e.Artifacts.PutContent(e.Build, file, info.Mode()&0o100 != 0)
}
