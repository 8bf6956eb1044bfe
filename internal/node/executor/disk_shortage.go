package executor

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"syscall"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// noSpacePattern matches the text of ENOSPC in C and in Go.
var noSpacePattern = regexp.MustCompile(`[Nn]o space left on device`)

// executeWithDiskSpace is executeInSlot, but repeats a command that has failed while another one filled the disk.
func (e *Executor) executeWithDiskSpace(ctx context.Context, job *Job) (result *pb.CommandResult, err error) {
	e.Shared.Health.RepeatAfterShortage(ctx, func() (hasFailed, reportsNoSpace, hasSideEffects bool) {
		if job.NeedsRelease() {
			e.ReleaseJob(ctx, job, false)
			job.subject = nil
		}
		job.mayBeTruncated = false
		result, err = e.executeWithIntactInputs(ctx, job)
		hasFailed = !job.hasExceededDiskLimit && (err != nil || job.mayBeTruncated || job.HasFailed(result))
		return hasFailed, hasFailed && hasNoSpaceMessage(result, err), job.isNetworkTest()
	})
	return result, err
}

// isNetworkTest reports whether j is a test that has opened a network socket. A repetition sends its requests again.
func (j *Job) isNetworkTest() bool {
	run := j.userRun
	return run != nil && run.session != nil && run.files.Hints.IsTest && run.session.HasUsedNetwork()
}

// HasFailed reports whether result has a non-zero exit code or lacks a declared output of j.
func (j *Job) HasFailed(result *pb.CommandResult) bool {
	return describeFailure(j.Request, result) != ""
}

// checkIgnoredWriteErrors returns ENOSPC for a command that has exited with code 0 if the disk was full while it ran, since it
// may have ignored a failed write. If only its output indicates one, it sets job.mayBeTruncated.
func (e *Executor) checkIgnoredWriteErrors(job *Job, result *pb.CommandResult) error {
	if result.ExitCode != 0 {
		return nil
	}
	job.mayBeTruncated = hasNoSpaceMessage(result, nil)
	startTime := job.startTime
	if job.isNetworkTest() && !job.mayBeTruncated {
		startTime = time.Now() // A shortage that has ended does not by itself repeat it.
	}
	if e.Shared.Health.WasDiskExhausted(startTime) || job.mayBeTruncated && e.Shared.Health.CheckDisk() {
		return fmt.Errorf("the command exited with code 0, but its outputs on node %s may be truncated: %w", e.Node.Peer.Name, syscall.ENOSPC)
	}
	return nil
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
