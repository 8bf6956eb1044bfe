package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/store/artifact"
)

// Invariant: the event log gets the result of a command only after a sufficient set of nodes holds its outputs. Until then
// nothing has observed that result, so a recovered thread just runs the command again. Afterwards no tolerated
// failure loses an output, so no thread ever has to go back to a command.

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

// backUpOutputs is called without the lock. It returns errOutputLost, the error of ctx, or why no other node has room.
func (b *build) backUpOutputs(ctx context.Context, result *pb.CommandResult) error {
	return executor.ForEachOutput(ctx, result, func(ctx context.Context, output *pb.CommandFile) error {
		err := repeatBackup(ctx, b.executor.SleepOnBuildClock, func() error { return b.node.artifacts.BackUpArtifact(ctx, b.id, output.Artifact) })
		if errors.Is(err, artifact.ErrLost) {
			return errOutputLost
		}
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("cannot copy the output %q to a second node: %w", output.Path, err)
		}
		return ctx.Err()
	})
}

// repeatBackup calls backUp again after each timeout, because a silent node may only delay a command. It waits for
// disk space as long as a command does after any other shortage.
func repeatBackup(ctx context.Context, sleep func(context.Context, time.Duration) error, backUp func() error) error {
	for totalDelay := time.Duration(0); ctx.Err() == nil; {
		err := backUp()
		if errors.Is(err, artifact.ErrUnreachable) {
			continue
		}
		delay := executor.GetShortageDelay(totalDelay)
		if !errors.Is(err, artifact.ErrDisksRefused) || delay <= 0 {
			return err
		}
		if totalDelay == 0 {
			slog.Warn("the backup of an output waits for disk space", "error", err)
		}
		if err := sleep(ctx, delay); err != nil {
			return err
		}
		totalDelay += delay
	}
	return ctx.Err()
}
