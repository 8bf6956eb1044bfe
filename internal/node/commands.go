package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"allstop/internal/command"
	"allstop/internal/pb"
	"allstop/internal/trace"
)

// commandRun is one execution of a native command.
type commandRun struct {
	request *pb.CommandRequest
	// producer goes into the handles of the outputs.
	producer *pb.ThreadRef
	// rank orders the commands of a build that wait for CPU slots. It is 0 for a regeneration, which others wait for.
	rank uint64
	// staging is nil for a regeneration.
	staging *stagingRequest
	// scheduled is set, under the build's lock, once the command has its CPU slots, and before it starts.
	scheduled *command.Command
	// started is set, under the build's lock, once the process exists.
	started *command.Command
	// result is set, under the build's lock, once the process has ended.
	result *pb.CommandResult
	// span covers first the wait, then the process. It is nil for a regeneration, which has no thread.
	span *pb.Span
}

func (t *thread) runCommand(request *pb.CommandRequest) *pb.Outcome {
	if !t.passGate() {
		return nil
	}
	run := &commandRun{request: request, producer: t.getProducer(), rank: t.issueRank()}
	t.command = run
	run.staging = t.build.enterStaging(run.rank)
	defer t.build.leaveStaging(run.staging)
	run.span = t.build.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND_WAIT, t.getID(), "wait for inputs and CPU slots")
	defer func() { t.build.trace.EndSpan(run.span, "") }()
	t.build.addWaitingThread(t)
	defer func() { t.command = nil }()
	return t.runOperation(pb.Activity_ACTIVITY_COMMAND, func(ctx context.Context) *pb.Outcome {
		if err := run.staging.awaitAdmission(ctx); err != nil {
			return &pb.Outcome{Error: err.Error()}
		}
		result, err := t.build.executeCommand(ctx, run)
		if err != nil {
			t.outputs.noteLoss(err)
			return &pb.Outcome{Error: err.Error()}
		}
		return &pb.Outcome{Command: result}
	})
}

// executeCommand is called without the lock. The command holds no CPU slot while its inputs arrive.
func (b *build) executeCommand(ctx context.Context, run *commandRun) (*pb.CommandResult, error) {
	request := run.request
	process, err := b.commands.NewCommand()
	if err != nil {
		return nil, err
	}
	defer closeCommand(process)
	for _, path := range request.Outputs {
		if err := os.MkdirAll(filepath.Join(process.GetDirectory(), filepath.Dir(path)), 0o755); err != nil {
			return nil, fmt.Errorf("output %q: %w", path, err)
		}
	}
	err = forEachInParallel(ctx, request.Inputs, func(ctx context.Context, input *pb.CommandFile) error {
		path := filepath.Join(process.GetDirectory(), input.Path)
		err := b.useArtifact(ctx, input.Artifact, func(ref *pb.ArtifactRef) error { return b.node.artifacts.CopyToFile(ctx, b.id, ref, path) })
		if err != nil {
			return fmt.Errorf("input %q: %w", input.Path, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := b.acquireCPUSlots(ctx, run, process); err != nil {
		return nil, err
	}
	if err := process.StartProcess(ctx, request.Argv, request.Env); err != nil {
		if failure, isProgramError := errors.AsType[command.ProgramError](err); isProgramError {
			return &pb.CommandResult{Node: b.node.record.Peer.Name, ExitCode: int32(failure.ExitCode), Stderr: fmt.Appendln(nil, err)}, nil
		}
		return nil, err
	}
	result := b.awaitCommand(ctx, run, process)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	for _, path := range request.Outputs {
		ref, err := b.storeOutput(process, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("output %q: %w", path, err)
		}
		ref.Producer = run.producer
		result.Outputs = append(result.Outputs, &pb.CommandFile{Path: path, Artifact: ref})
	}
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

func (b *build) acquireCPUSlots(ctx context.Context, run *commandRun, process *command.Command) error {
	queuedCommandCount.Inc()
	defer queuedCommandCount.Dec()
	if run.staging != nil {
		b.runLocked(func() { b.leaveStaging(run.staging) })
	}
	if err := process.AcquireSlots(ctx, int(run.request.Cpus), run.rank); err != nil {
		return err
	}
	b.runLocked(func() {
		run.scheduled = process
		b.noteSlotChange()
	})
	// A thread that was ordered to move in the meantime must not also start its command here.
	return ctx.Err()
}

// awaitCommand waits until process has ended, and kills it when ctx ends or the build clock reaches its timeout.
func (b *build) awaitCommand(ctx context.Context, run *commandRun, process *command.Command) *pb.CommandResult {
	result := &pb.CommandResult{Node: b.node.record.Peer.Name}
	var timeout *alarm
	b.runLocked(func() {
		run.started = process
		if run.span != nil {
			b.trace.EndSpan(run.span, "")
			run.span = b.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, run.span.Thread, trace.DescribeCommand(run.request.Argv))
		}
		if run.request.TimeoutNs >= 0 {
			timeout = b.clock.setAlarm(run.request.TimeoutNs, process.KillProcesses)
		}
	})
	defer context.AfterFunc(ctx, process.KillProcesses)()
	<-process.Done()
	result.ExitCode = int32(process.GetExitCode())
	result.Stdout, result.Stderr = process.ReadOutput()
	b.runLocked(func() {
		run.result = result
		b.trace.EndSpan(run.span, fmt.Sprint("exit code ", result.ExitCode))
		b.noteSlotChange()
		if timeout != nil {
			result.TimedOut = timeout.hasFired() && result.ExitCode != 0
			b.clock.cancelAlarm(timeout)
		}
	})
	return result
}

func (b *build) storeOutput(process *command.Command, path string) (*pb.ArtifactRef, error) {
	file, err := process.OpenOutput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return b.node.artifacts.PutContent(b.id, file, info.Mode()&0o100 != 0)
}
