package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

func newPoolWithoutQuorum() (*fakePool, *Client) {
	return newFakePool(map[string]controllerMode{"a": modeDown, "b": modeDown, "c": modeWithoutQuorum})
}

func succeedAtOnce(context.Context, grpc.ClientConnInterface) error { return nil }

func TestAttachedRequestsOutlastAnHourOfOutageAndAnnounceItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, client := newPoolWithoutQuorum()
		notices, results := make(chan string, 10), make(chan error)
		client.AnnounceWaits(func(text string) { notices <- text })
		pool.updateAfter(time.Hour, func() { pool.modes = nil })
		for range 2 {
			go func() { results <- client.CallBuild(WithLongOutageTimeout(t.Context()), testBuild, succeedAtOnce) }()
		}
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		require.Len(t, notices, 2)
		require.Regexp(t, `(?s)^Waiting up to 2h0m0s for the cluster: .*no quorum`, <-notices)
		require.Equal(t, "The cluster is available again.", <-notices)
	})
}

func TestRequestAfterAnInterruptDoesNotWaitForAKnownOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := newPoolWithoutQuorum()
		startTime := time.Now()
		ctx := WithConditionalOutageTimeout(t.Context(), func() bool { return time.Since(startTime) < time.Minute })
		require.ErrorContains(t, client.CallBuild(ctx, testBuild, succeedAtOnce), "unavailable")
		require.InDelta(t, time.Minute, time.Since(startTime), float64(2*time.Second))
		interruptTime := time.Now()
		require.ErrorContains(t, client.CallBuild(WithBriefOutageTimeout(t.Context()), testBuild, succeedAtOnce), "unavailable")
		require.Zero(t, time.Since(interruptTime))
	})
}

func TestNoRequestWaitsLongForATemporaryCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := newPoolWithoutQuorum()
		client.router.isTemporary = true
		require.ErrorContains(t, client.CallBuild(WithLongOutageTimeout(t.Context()), testBuild, succeedAtOnce), "unavailable for 30s")
	})
}
