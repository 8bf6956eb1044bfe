package executor

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// noSpacePattern matches the text of ENOSPC in C and in Go.
var noSpacePattern = regexp.MustCompile(`[Nn]o space left on device`)

// executeWithDiskSpace is executeInSlot, but repeats a command that has failed while another one filled the disk.
func (e *Executor) executeWithDiskSpace(ctx context.Context, job *Job) (result *pb.CommandResult, err error) {
	e.Shared.Health.RepeatAfterShortage(ctx, func() (hasFailed, reportsNoSpace bool) {
		if job.NeedsRelease() {
			e.ReleaseJob(ctx, job, false)
			job.subject = nil
		}
		result, err = e.executeWithIntactInputs(ctx, job)
		hasFailed = !job.hasExceededDiskLimit && (err != nil || describeFailure(job.Request, result) != "")
		return hasFailed, hasFailed && hasNoSpaceMessage(result, err)
	})
	return result, err
}

// hasNoSpaceMessage reports whether err, or the output of a command that has not timed out, has the text of ENOSPC.
func hasNoSpaceMessage(result *pb.CommandResult, err error) bool {
	if err != nil {
		return noSpacePattern.MatchString(err.Error())
	}
	return !result.TimedOut && (noSpacePattern.Match(result.Stderr) || noSpacePattern.Match(result.Stdout))
}

// applyDiskLimit makes result that of a killed command if the node removes its files. err accompanies result.
func (e *Executor) applyDiskLimit(job *Job, process *command.Command, result *pb.CommandResult, err error) bool {
	if err != nil || describeFailure(job.Request, result) != "" {
		e.Shared.Health.CheckDisk() // The command may have filled the disk since the last check.
	}
	notice := process.GetDiskNotice()
	if job.hasExceededDiskLimit = notice != ""; job.hasExceededDiskLimit {
		result.ExitCode, result.Outputs, result.Changes = command.KilledExitCode, nil, nil
		result.Stderr = fmt.Appendf(slices.Clip(result.Stderr), "\n[allstop: %s]\n", notice)
	}
	return job.hasExceededDiskLimit
}
