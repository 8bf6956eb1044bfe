package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestOnlyAReplayWithoutAVisibleStackRunsInAStop(t *testing.T) {
	for stored := stateQueued; stored <= stateClosed; stored++ {
		for _, image := range []*pb.ThreadImage{{}, {Cancelled: true}, {IsRestartRequested: true}, {StartError: "no node"}, {CrashCount: maxCrashCount}} {
			subject := &thread{build: &build{}, image: image}
			subject.setState(stored)
			if rule := stateRules[subject.getState()]; rule.inStop != parksAtGate {
				require.NotEmpty(t, rule.noStackReason, "state %d", stored)
				require.Zero(t, image.SizeVT(), "state %d would carry out %v behind a closed gate", stored, image)
			}
			subject.setState(stateClosed)
			subject.setState(stateCatchingUp)
			require.Equal(t, stateClosed, subject.getState())
			require.Zero(t, subject.build.recoveringCount)
		}
	}
}
