package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"allstop/internal/artifact"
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
	if !fitsNode(t.build.node.record, request) {
		return t.moveToLargerNode(request)
	}
	run := &commandRun{request: request, producer: t.getProducer(), rank: t.issueRank()}
	t.command = run
	run.staging = t.build.enterStaging(run.rank)
	defer t.build.leaveStaging(run.staging)
	run.span = t.build.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND_WAIT, t.getID(), "wait for inputs and CPU slots")
	defer func() { t.build.trace.EndSpan(run.span, "") }()
	if t.fitsEveryCandidate(request) {
		t.build.addWaitingThread(t)
	}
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

// executeCommand is called without the lock. The command holds no CPU slot while its inputs arrive in the node's
// store, and takes no space of its own until it has one.
func (b *build) executeCommand(ctx context.Context, run *commandRun) (*pb.CommandResult, error) {
	for count := 1; ; count++ {
		err := forEachInput(ctx, run.request, func(ctx context.Context, input *pb.CommandFile) error {
			return b.useArtifact(ctx, input.Artifact, func(ref *pb.ArtifactRef) error { return b.node.artifacts.PrefetchArtifact(ctx, b.id, ref) })
		})
		if err != nil {
			return nil, err
		}
		// A stored input may turn out to be corrupt. Its regeneration may need the slot, so the command begins again.
		if result, err := b.executeInSlot(ctx, run); !errors.Is(err, artifact.ErrLost) || count == maxRegenerationCount {
			return result, err
		}
	}
}

func forEachInput(ctx context.Context, request *pb.CommandRequest, use func(context.Context, *pb.CommandFile) error) error {
	return forEachInParallel(ctx, request.Inputs, func(ctx context.Context, input *pb.CommandFile) error {
		if err := use(ctx, input); err != nil {
			return fmt.Errorf("input %q: %w", input.Path, err)
		}
		return nil
	})
}

func (b *build) executeInSlot(ctx context.Context, run *commandRun) (*pb.CommandResult, error) {
	process, err := b.commands.NewCommand()
	if err != nil {
		return nil, err
	}
	defer closeCommand(process)
	slotCount, memoryMiB := computeReservation(b.node.record, run.request)
	if err := b.acquireCPUSlots(ctx, run, process, slotCount); err != nil {
		return nil, err
	}
	if err := b.populateDirectory(ctx, run, process); err != nil {
		return nil, err
	}
	result := &pb.CommandResult{Node: b.node.record.Peer.Name, MemoryLimitMib: memoryMiB}
	if err := b.runProcess(ctx, run, process, result); err != nil {
		return nil, err
	}
	return result, b.storeOutputs(run, process, result)
}

func (b *build) populateDirectory(ctx context.Context, run *commandRun, process *command.Command) error {
	request := run.request
	err := process.CreateDirectory(func() []byte {
		// A regeneration has the same key. The handles of the inputs also name nodes, which may differ.
		key := fmt.Appendf(nil, "%d %d %q %q", b.id, run.producer.GetId(), request.Argv, request.Env)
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
		return b.node.artifacts.CopyToFile(ctx, b.id, input.Artifact, filepath.Join(process.GetDirectory(), input.Path))
	})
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

func (b *build) acquireCPUSlots(ctx context.Context, run *commandRun, process *command.Command, slotCount int) error {
	queuedCommandCount.Inc()
	defer queuedCommandCount.Dec()
	if run.staging != nil {
		b.runLocked(func() { b.leaveStaging(run.staging) })
	}
	if err := process.AcquireSlots(ctx, slotCount, run.rank); err != nil {
		return err
	}
	b.runLocked(func() {
		run.scheduled = process
		b.noteSlotChange()
	})
	// A thread that was ordered to move in the meantime must not also start its command here.
	return ctx.Err()
}

// runProcess starts process and fills in result once it has ended. It kills it when ctx ends or the build clock
// reaches its timeout, also during a start that blocks.
func (b *build) runProcess(ctx context.Context, run *commandRun, process *command.Command, result *pb.CommandResult) error {
	request := run.request
	var timeout *alarm
	startTimeout := func() {
		if run.span != nil {
			b.trace.EndSpan(run.span, "")
			run.span = b.trace.StartSpan(pb.SpanKind_SPAN_KIND_COMMAND, run.span.Thread, trace.DescribeCommand(request.Argv))
		}
		if request.TimeoutNs >= 0 {
			timeout = b.clock.setAlarm(request.TimeoutNs, process.KillProcesses)
		}
	}
	defer context.AfterFunc(ctx, process.KillProcesses)()
	err := process.StartProcess(ctx, command.Process{
		Argv: request.Argv, Env: request.Env, MemoryLimit: int64(result.MemoryLimitMib) << 20,
		HandlePrepared: func() { b.runLocked(startTimeout) },
	})
	if err == nil {
		b.runLocked(func() { run.started = process })
		<-process.Done()
		exit := process.GetExit()
		result.ExitCode, result.OutOfMemory = int32(exit.Code), exit.IsOutOfMemory
		result.Stdout, result.Stderr = process.ReadOutput()
	} else if failure, isProgramError := errors.AsType[command.ProgramError](err); isProgramError {
		result.ExitCode, result.Stderr, err = int32(failure.ExitCode), fmt.Appendln(nil, err), nil
	}
	b.runLocked(func() {
		if timeout != nil {
			if errors.Is(err, command.ErrKilled) && timeout.hasFired() {
				result.ExitCode, err = command.KilledExitCode, nil
			}
			result.TimedOut = timeout.hasFired() && result.ExitCode != 0 && !result.OutOfMemory
			b.clock.cancelAlarm(timeout)
		}
		run.result = result
		b.trace.EndSpan(run.span, fmt.Sprint("exit code ", result.ExitCode))
		b.noteSlotChange()
	})
	return cmp.Or(ctx.Err(), err)
}

// storeOutputs treats an invalid output of a failed command as missing, because the failure is the cause to report.
func (b *build) storeOutputs(run *commandRun, process *command.Command, result *pb.CommandResult) error {
	for _, path := range run.request.Outputs {
		file, err := process.OpenOutput(path)
		if errors.Is(err, fs.ErrNotExist) || err != nil && result.ExitCode != 0 {
			continue
		}
		var ref *pb.ArtifactRef
		if err == nil {
			ref, err = b.storeOutput(file)
		}
		if err != nil {
			return fmt.Errorf("output %q: %w", path, err)
		}
		ref.Producer = run.producer
		result.Outputs = append(result.Outputs, &pb.CommandFile{Path: path, Artifact: ref})
	}
	return nil
}

// storeOutput closes file.
func (b *build) storeOutput(file *os.File) (*pb.ArtifactRef, error) {
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return b.node.artifacts.PutContent(b.id, file, info.Mode()&0o100 != 0)
}
