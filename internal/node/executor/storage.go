package executor

import (
	"context"
	"fmt"
	"syscall"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// createDirectory gives the command of job a volume within the memory of its slotCount slots.
// It uses the disk instead if the inputs would take half of that volume, or an earlier run has outgrown it.
func (e *Executor) createDirectory(job *Job, process *command.Command, slotCount int) error {
	slotMemorySize := int64(e.Node.MemoryMib) << 20 * int64(min(slotCount, int(e.Node.Slots))) / int64(e.Node.Slots)
	volumeLimits := command.VolumeLimits{FileSize: min(slotMemorySize, limits.CommandVolumeSize), TotalSize: slotMemorySize}
	var inputSize int64
	for _, input := range job.Request.Inputs {
		inputSize += input.Artifact.Size
	}
	if !job.hasOutgrownVolume && inputSize <= volumeLimits.FileSize/2 {
		if isCreated, err := process.CreateVolume(volumeLimits); isCreated || err != nil {
			return err
		}
	}
	return process.CreateDirectory(func() []byte {
		// A regeneration has the same key. The handles of the inputs also name nodes, which may differ.
		key := fmt.Appendf(nil, "%d %d %q %q", e.Build, job.Producer.GetId(), job.Request.Argv, job.Request.Env)
		for _, input := range job.Request.Inputs {
			key = append(key, input.Artifact.Digest...)
		}
		return key
	})
}

// runUntilRefusal is runProcess, but kills the command and returns the cause if a shortage of the node affects it.
func (e *Executor) runUntilRefusal(ctx context.Context, job *Job, process *command.Command, description command.Process, result *pb.CommandResult) error {
	refusal := make(chan error, 1)
	description.HandleRefusal = func(cause error) {
		refusal <- cause
		go func() {
			e.Shared.Health.CheckDisk() // The deleted files of the command count against its build only while it lives.
			process.KillProcesses()
		}()
	}
	err := e.runProcess(ctx, job, process, description, result)
	if len(refusal) > 0 && ctx.Err() == nil {
		return <-refusal
	}
	return err
}

// errDiskLimit reports that the node has removed the files of a command in order to end a shortage.
var errDiskLimit = fmt.Errorf("%w", syscall.ENOSPC)

// checkDiskLimit must follow the last use of the files of process.
func checkDiskLimit(process *command.Command) error {
	if notice := process.GetDiskNotice(); notice != "" {
		return fmt.Errorf("%w: %s", errDiskLimit, notice)
	}
	return nil
}
