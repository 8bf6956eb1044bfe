package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestQueuedBuildEndsWithItsClient(t *testing.T) {
	t.Parallel()
	pool := startPool(t, 1, Config{MaxRunningBuilds: 1, Retention: time.Hour, MaxClientSilence: 5 * time.Second})
	pool.startNodes(1)
	pool.submitBuild()
	client, submission := pool.controllers[0].connectClient(pool.owner), buildSubmission()
	submission.Options = &pb.BuildOptions{EndsWithClient: true}
	queued, err := client.SubmitBuild(t.Context(), submission)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = receiveFirstPage(client.WatchBuild(ctx, &pb.WatchBuildRequest{Build: queued.Build, Follow: true, IsClient: true}))
	cancel()
	require.NoError(t, err)
	var end *pb.BuildEnd
	waitUntil(t, func() bool {
		buildStatus, _ := client.GetBuild(t.Context(), &pb.BuildRequest{Build: queued.Build})
		end = buildStatus.GetEnd()
		return end != nil
	})
	require.Contains(t, end.Error, "the client of the build has")
}
