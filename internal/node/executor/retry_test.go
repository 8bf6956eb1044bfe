package executor

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/exec/command"
	"allstop/internal/node/health"
)

func TestRetryPolicyEndsAndImpairsTheNodeAtMostOnce(t *testing.T) {
	type summary struct {
		repeatCount, impairmentCount int
		delay                        time.Duration
	}
	for _, test := range []struct {
		cause       error
		hasFallback bool
		expected    summary
	}{
		{syscall.ENOSPC, false, summary{10, 1, limits.ShortageSeconds * time.Second}},
		{syscall.EMFILE, false, summary{10, 1, limits.ShortageSeconds * time.Second}},
		{syscall.ENOSPC, true, summary{}},
		{errDiskLimit, false, summary{1, 1, health.ShortageDuration}},
		{command.ErrSupervisorLost, true, summary{repeatCount: maxFaultCount}},
	} {
		policy, failure, actual := retryPolicy{hasFallback: test.hasFallback}, &InfrastructureFailure{Cause: test.cause}, summary{}
		for decision := policy.decideRetry(failure); decision.isRepeated; decision = policy.decideRetry(failure) {
			actual.repeatCount++
			if actual.delay += decision.delay; decision.impairsNode {
				actual.impairmentCount++
			}
		}
		require.Equal(t, test.expected, actual, test.cause)
	}
}
