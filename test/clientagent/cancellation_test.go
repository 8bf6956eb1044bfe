//go:build linux

package clientagent_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/test/harness"
)

// Once the end is recorded, a controller other than the coordinator may report it, and none of them can ask the client.
func TestClientKillsItsCommandsBeforeACancellationIsRecorded(t *testing.T) {
	t.Parallel()
	ctx, key := harness.NewContext(t), []byte("key")
	config, err := client.LoadConfig(harness.BorrowCluster(t).ConfigPath)
	require.NoError(t, err)
	pool, err := client.New(config)
	require.NoError(t, err)
	defer pool.Close()
	prepared, err := client.PrepareBuild(ctx, client.Submission{File: harness.WriteProgram(t, "def main():\n    receive_message()\n")})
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
		go func() {
			_, err := pool.KillBuild(ctx, status.Build)
			killErrors <- err
		}()
		for err == nil && !slices.ContainsFunc(batch.Frames, (*pb.ControllerFrame).GetEnd) {
			batch, err = stream.Recv()
		}
		require.NoError(t, err)
		located, err := pb.NewPoolServiceClient(connection).LocateBuild(callCtx, &pb.BuildRequest{Build: status.Build})
		require.NoError(t, err)
		require.Nil(t, located.End)
		return nil
	}))
	require.NoError(t, <-killErrors)
}
