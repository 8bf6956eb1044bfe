package dap

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

func TestWaitForInspectionsIsBoundedExceptForFailover(t *testing.T) {
	const failoverDuration = 3 * time.Second
	for _, testCase := range []struct{ inspectionDuration, probeDuration, expected time.Duration }{
		{time.Millisecond, 0, time.Millisecond},
		{time.Minute, 0, coordinatorProbeDelay + inspectionTimeout},
		{failoverDuration + inspectionTimeout, failoverDuration, failoverDuration + inspectionTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			done, startTime := make(chan struct{}), time.Now()
			defer time.AfterFunc(testCase.inspectionDuration, func() { close(done) }).Stop()
			waitForInspections(t.Context(), done, func(context.Context) error {
				time.Sleep(testCase.probeDuration)
				return nil
			})
			require.Equal(t, testCase.expected, time.Since(startTime))
		})
	}
}

func TestInspectionIsRepeatedOnlyWithinItsStop(t *testing.T) {
	newStop := func(epoch ids.Epoch, revision uint32) *debugger.Stop {
		return debugger.NewStop(nil, &pb.Program{}, &pb.Snapshot{Epoch: epoch, Revision: revision})
	}
	first, revised, errReplaced := newStop(1, 1), newStop(1, 2), status.Error(codes.Aborted, "the revision was replaced")
	for name, testCase := range map[string]struct{ next, expected *debugger.Stop }{
		"new revision": {revised, revised},
		"lost event":   {first, first},
		"resume":       {nil, nil},
		"later stop":   {newStop(2, 1), nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := &adapter{stop: first, firstEpoch: 1}
			time.AfterFunc(revisionTimeout/2, func() {
				a.mutex.Lock()
				defer a.mutex.Unlock()
				if a.stop = testCase.next; a.stop != nil {
					a.firstEpoch = a.stop.GetSnapshot().Epoch
				}
				a.signalStopChange()
			})
			callCount := 0
			body, err := a.inspectNewestRevision(t.Context(), first, func(_ context.Context, stop *debugger.Stop) (any, error) {
				if callCount++; callCount == 1 {
					return nil, errReplaced
				}
				return stop, nil
			})
			if testCase.expected == nil {
				require.ErrorIs(t, err, errReplaced, name)
			} else {
				require.Same(t, testCase.expected, body, name)
			}
		})
	}
}
