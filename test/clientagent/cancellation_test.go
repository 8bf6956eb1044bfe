//go:build linux

package clientagent_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// Once the end is recorded, a controller other than the coordinator may report it, and none of them can ask the client.
func TestClientKillsItsCommandsBeforeACancellationIsRecorded(t *testing.T) {
	t.Parallel()
	require.False(t, isEndRecordedBeforeClientEnds(t, "receive_message()", func(ctx context.Context, pool *client.Client, build ids.Build) error {
		_, err := pool.KillBuild(ctx, build)
		return err
	}))
}

func TestClientKillsItsCommandsBeforeAFailureIsRecorded(t *testing.T) {
	t.Parallel()
	duration := fmt.Sprint("4317.", os.Getpid())
	require.False(t, isEndRecordedBeforeClientEnds(t, "run_command(['sleep', '"+duration+"'])", func(ctx context.Context, _ *client.Client, _ ids.Build) error {
		for wakeup.SleepFor(ctx, 10*time.Millisecond) {
			if pids := e2e.ListProcesses("sleep", duration); len(pids) > 0 {
				return syscall.Kill(pids[0], syscall.SIGKILL)
			}
		}
		return ctx.Err()
	}))
}

// isEndRecordedBeforeClientEnds joins a build whose main runs statement as its client, and then calls endBuild.
func isEndRecordedBeforeClientEnds(t *testing.T, statement string, endBuild func(context.Context, *client.Client, ids.Build) error) (isRecorded bool) {
	ctx, key := harness.NewContext(t), []byte("key")
	config, err := client.LoadConfig(harness.BorrowCluster(t).ConfigPath)
	require.NoError(t, err)
	pool, err := client.New(config)
	require.NoError(t, err)
	defer pool.Close()
	prepared, err := client.PrepareBuild(ctx, client.Submission{File: harness.WriteProgram(t, "def main():\n    "+statement+"\n")})
	require.NoError(t, err)
	prepared.Options.ClientKeyDigest = new(sha256.Sum256(key))[:]
	status, err := pool.SubmitBuild(ctx, prepared)
	require.NoError(t, err)
	killErrors := make(chan error, 1)
	require.NoError(t, pool.CallBuild(ctx, status.Build, func(callCtx context.Context, connection grpc.ClientConnInterface) error {
		stream, err := pb.NewClientAgentServiceClient(connection).JoinBuild(callCtx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.ClientFrameBatch{Hello: &pb.ClientHello{Build: status.Build, Key: key, IsControl: true}}))
		go func() {
			for wakeup.SleepFor(callCtx, 100*time.Millisecond) {
				_ = stream.Send(&pb.ClientFrameBatch{}) // Recv reports the error of a heartbeat.
			}
		}()
		batch, err := stream.Recv()
		go func() { killErrors <- endBuild(ctx, pool, status.Build) }()
		for err == nil && !slices.ContainsFunc(batch.Frames, (*pb.ControllerFrame).GetEnd) {
			batch, err = stream.Recv()
		}
		require.NoError(t, err)
		located, err := pb.NewPoolServiceClient(connection).LocateBuild(callCtx, &pb.BuildRequest{Build: status.Build})
		require.NoError(t, err)
		isRecorded = located.End != nil
		return nil
	}))
	require.NoError(t, <-killErrors)
	return isRecorded
}
