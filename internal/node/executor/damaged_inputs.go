package executor

import (
	"context"
	"errors"

	"allstop/internal/base/pb"
	"allstop/internal/exec/fileview"
)

// executeWithIntactInputs is executeInSlot, but repeats a command once if the node's copy of one of its inputs was damaged.
func (e *Executor) executeWithIntactInputs(ctx context.Context, job *Job) (*pb.CommandResult, error) {
	result, err := e.executeInSlot(ctx, job)
	if !errors.Is(err, fileview.ErrDamagedInput) {
		return result, err
	}
	if job.NeedsRelease() {
		e.ReleaseJob(ctx, job, false)
		job.subject = nil
	}
	return e.executeInSlot(ctx, job)
}
