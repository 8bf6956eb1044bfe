//go:build linux

package security_test

import (
	"context"
	"encoding/hex"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/test/harness"
)

func TestRemovedShareEndsOpenStreams(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	owner := p.issueCredentials("user", "owner")
	config, err := client.LoadConfig(p.issueCredentials("user", "guest"))
	require.NoError(t, err)
	guest, err := client.New(config)
	require.NoError(t, err)
	defer guest.Close()

	t.Run("shell without input or output", func(t *testing.T) {
		requireRefusal(t, p.runAs(owner, "run", harness.WriteProgram(t, `def main(): run_command(["false"])`)), exitBuildFailed, "exit code 1")
		p.runAs(owner, "share", "b-1", "guest").RequireSuccess(t)
		start := &pb.SessionStart{Build: 1, Target: &pb.CommandTarget{Thread: 1}, Kind: pb.SessionKind_SESSION_KIND_SHELL, Argv: []string{"sleep", "1000"}}
		removeShare := func(context.Context) <-chan *pb.SessionInput {
			p.runAs(owner, "share", "b-1", "guest", "--remove").RequireSuccess(t)
			return make(chan *pb.SessionInput)
		}
		_, err := guest.RunSession(harness.NewContext(t), client.Session{Start: start, HandleStarted: removeShare, Stdout: io.Discard, Stderr: io.Discard})
		require.Equal(t, codes.PermissionDenied, status.Code(err), "error: %v", err)
	})

	t.Run("download", func(t *testing.T) {
		// The artifact is larger than the stream's flow-control window.
		program := harness.WriteProgram(t, `def main(): return run_command(["sh", "-c", "head -c 32M /dev/urandom >o"], outputs = ["o"]).outputs["o"]`)
		digest, err := hex.DecodeString(getResult[struct{ Digest string }](t, p.runAs(owner, "run", "--json", program)).Digest)
		require.NoError(t, err)
		p.runAs(owner, "share", "b-2", "guest").RequireSuccess(t)
		err = guest.CallPool(harness.NewContext(t), func(ctx context.Context, connection grpc.ClientConnInterface) error {
			stream, err := pb.NewArtifactGatewayServiceClient(connection).Download(ctx, &pb.DownloadRequest{Digest: digest})
			if err != nil {
				return err
			}
			if _, err = stream.Recv(); err == nil {
				p.runAs(owner, "share", "b-2", "guest", "--remove").RequireSuccess(t)
			}
			for err == nil {
				_, err = stream.Recv()
			}
			return err
		})
		require.Equal(t, codes.PermissionDenied, status.Code(err), "error: %v", err)
	})
}
