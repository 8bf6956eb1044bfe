package dap

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
