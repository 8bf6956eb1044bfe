package remotecompile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/language/ninja"
)

func TestOnlyAnEdgeThatIsExpectedToBeShortContinuesAChain(t *testing.T) {
	chains, rule, otherRule := newShortChains(), &ninja.Rule{}, &ninja.Rule{}
	last := &ninjabuild.PlannedEdge{Edge: &ninja.Edge{}}
	newSuccessor := func(rule *ninja.Rule, lastDuration time.Duration) *ninjabuild.PlannedEdge {
		return &ninjabuild.PlannedEdge{Edge: &ninja.Edge{Rule: rule}, Producers: []*ninjabuild.PlannedEdge{last}, HasHistory: lastDuration > 0, Duration: lastDuration}
	}
	extendChain := func(result ninjabuild.Result) {
		last = newSuccessor(rule, 0)
		chains.addRun(last, &result)
	}
	for _, end := range []ninjabuild.Result{{Duration: shortDuration}, {Duration: time.Millisecond, IsCached: true}} {
		for range minChainLength {
			require.False(t, chains.isContinuedBy(newSuccessor(rule, 0)))
			extendChain(ninjabuild.Result{Duration: time.Millisecond})
		}
		require.True(t, chains.isContinuedBy(newSuccessor(rule, 0)))
		require.True(t, chains.isContinuedBy(newSuccessor(otherRule, time.Millisecond)))
		require.False(t, chains.isContinuedBy(newSuccessor(otherRule, 0)))
		require.False(t, chains.isContinuedBy(newSuccessor(rule, time.Second)))
		extendChain(end)
		require.False(t, chains.isContinuedBy(newSuccessor(rule, 0)))
	}
}
