package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// reportStream implements WatchController.
type reportStream struct {
	grpc.ClientStream
	ctx        context.Context
	connection fakeConnection
}

func (s *reportStream) CloseSend() error  { return nil }
func (s *reportStream) SendMsg(any) error { return nil }

func (s *reportStream) RecvMsg(response any) error {
	if !wakeup.SleepFor(s.ctx, 500*time.Millisecond) {
		return s.ctx.Err()
	}
	pool, report := s.connection.pool, response.(*pb.ControllerReport)
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if report.Checked = true; pool.modes[s.connection.address] == modeWithoutNodes {
		report.NodeProblem = "no node answers"
	}
	return nil
}

// newSlowCall returns a call that receives 10 KB a second for a minute.
func newSlowCall(pool *fakePool, callCount *int) Call {
	return func(ctx context.Context, _ grpc.ClientConnInterface) error {
		*callCount++
		for range 600 {
			if !wakeup.SleepFor(ctx, 100*time.Millisecond) {
				return ctx.Err()
			}
			pool.traffic.ReceivedSize.Add(1000)
		}
		return nil
	}
}

func TestTransferLeavesControllersWithoutNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := newFakePool(map[string]controllerMode{"a": modeWithoutNodes, "b": modeWithoutNodes})
		require.NoError(t, requireDuration(t, 2*time.Second, func() error { return client.callTransfer(t.Context(), "the upload", newBlockingCall("c")) }))
	})
}

func TestTransferFailsWithTheReasonIfNoControllerReachesNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := newFakePool(map[string]controllerMode{"a": modeWithoutNodes, "b": modeDown, "c": modeWithoutNodes})
		var notices []string
		client.AnnounceWaits(func(text string) { notices = append(notices, text) })
		err := requireDuration(t, 31*time.Second, func() error { return client.callTransfer(t.Context(), "the upload", newBlockingCall("b")) })
		require.EqualError(t, err, "the cluster has been unavailable for 30s: no node answers")
		require.Equal(t, []string{"Waiting up to 30s for the cluster: no node answers"}, notices)
	})
}

func TestTransferWithProgressIsNotInterrupted(t *testing.T) {
	for _, mode := range []controllerMode{modeSilent, modeWithoutNodes} {
		synctest.Test(t, func(t *testing.T) {
			pool, client := newFakePool(map[string]controllerMode{})
			pool.updateAfter(time.Millisecond, func() { pool.modes["a"] = mode })
			callCount := 0
			require.NoError(t, client.callTransfer(t.Context(), "the download", newSlowCall(pool, &callCount)))
			require.Equal(t, 1, callCount)
		})
	}
}

func TestTransferIsAnnouncedWithoutAHealthyReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, client := newFakePool(map[string]controllerMode{})
		pool.updateAfter(time.Millisecond, func() { pool.modes["a"] = modeWithoutNodes })
		var notices []string
		client.AnnounceWaits(func(text string) { notices = append(notices, text) })
		require.NoError(t, client.callTransfer(t.Context(), "the download", newSlowCall(pool, new(int))))
		require.Contains(t, notices, "Waiting for the download: 0.0 MiB so far.")
	})
}

func TestStalledTransferHasADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := newFakePool(nil)
		err := requireDuration(t, defaultTimeouts.stall+time.Second, func() error { return client.callTransfer(t.Context(), "the upload", newBlockingCall("b")) })
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		require.ErrorContains(t, err, "the upload made no progress for 5m0s")
	})
}

// A process that Ctrl-Z has suspended sees one attempt that takes very long, gets no answer, and fails.
func TestSuspensionIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, client := newFakePool(map[string]controllerMode{})
		pool.updateAfter(time.Millisecond, func() { pool.modes["a"] = modeSilent })
		require.NoError(t, client.CallPool(t.Context(), func(_ context.Context, connection grpc.ClientConnInterface) error {
			if connection.(fakeConnection).address != "a" {
				return nil
			}
			time.Sleep(time.Hour)
			return status.Error(codes.Unavailable, "the controller has closed the connection")
		}))
	})
}
