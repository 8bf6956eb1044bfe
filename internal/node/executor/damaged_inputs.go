package executor

import (
	"context"
	"errors"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
)

// maxSupervisorLossCount bounds the repetitions of a command that may itself kill its supervisor.
const maxSupervisorLossCount = 3

// executeWithIntactInputs is executeInSlot, but repeats a command once if the node's copy of one of its inputs was damaged,
// and up to maxSupervisorLossCount times if its supervisor has ended.
func (e *Executor) executeWithIntactInputs(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	for hasRepairedInput, lossCount := false, 0; ; {
		result, err := e.executeInSlot(ctx, job)
		switch {
		case errors.Is(err, fileview.ErrDamagedInput) && !hasRepairedInput:
			hasRepairedInput = true
		case errors.Is(err, command.ErrSupervisorLost) && lossCount < maxSupervisorLossCount:
			lossCount++
		default:
			return result, err
		}
		if job.NeedsRelease() {
			e.ReleaseJob(ctx, job, false)
			job.subject = nil
		}
	}
}
