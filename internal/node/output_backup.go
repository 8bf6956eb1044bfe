package node

import (
	"context"
	"errors"
	"log/slog"

	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/store/artifact"
)

// Invariant: the event log gets the result of a command only after two failure domains hold its outputs. Until then
// nothing has observed that result, so a recovered thread just runs the command again. Afterwards one crash
// loses no output, so no thread ever has to go back to a command.

// errOutputLost reports that the only copy of an output was lost before its backup.
var errOutputLost = errors.New("an output of the command was lost before another node had a copy")

// runCommand returns a result whose outputs have a backup.
func (t *threadRun) runCommand(request *pb.CommandRequest) (*pb.CommandResult, error) {
	forceReason := ""
	if t.image.HasHitSinceCommand {
		forceReason = "its thread stopped at a breakpoint"
	}
	result, err := t.runJob(request, forceReason)
	if errors.Is(err, errOutputLost) {
		if err := t.releaseFailedJob(false); err != nil {
			return nil, err
		}
		return t.runJob(request, "an output of its earlier result was lost")
	}
	return result, err
}

// backUpOutputs is called without the lock. It returns nil, errOutputLost or the error of ctx. If no other node can take
// a copy, the output keeps its only one and its lineage record: a shortage elsewhere must not fail a command.
func (b *build) backUpOutputs(ctx context.Context, result *pb.CommandResult) error {
	return executor.ForEachOutput(ctx, result, func(ctx context.Context, output *pb.CommandFile) error {
		err := b.node.artifacts.BackUpArtifact(ctx, b.id, output.Artifact)
		if errors.Is(err, artifact.ErrLost) {
			return errOutputLost
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot back up an output", "build", b.id, "path", output.Path, "error", err)
		}
		return ctx.Err()
	})
}
