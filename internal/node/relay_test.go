package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/epoch"
	"allstop/internal/pb"
)

// newStoppingBuild returns a build without a direct session, one of whose threads is slow to stop, so that it sends nothing.
func newStoppingBuild(t *testing.T) *build {
	t.Helper()
	b := &build{gate: newGate(epoch.NewParticipant(0))}
	b.gate.activeCount, b.gate.timer = 1, time.NewTimer(time.Hour)
	t.Cleanup(func() { b.gate.timer.Stop() })
	return b
}

func (b *build) receiveDirectStop(term, sequence uint64) {
	directive := &pb.Directive{Sequence: sequence, Mode: pb.Mode_MODE_STOP}
	b.handleFrame(nil, &pb.ControllerFrame{Term: term, Kind: &pb.ControllerFrame_Directive{Directive: directive}})
}

func (b *build) receiveRelayedStop(term, sequence, directSequence uint64) {
	relayed := &pb.RelayedDirective{Directive: &pb.Directive{Sequence: sequence, Mode: pb.Mode_MODE_STOP}, DirectSequence: directSequence}
	b.handleRelayedDirective(nil, &pb.ControllerFrame{Term: term, Kind: &pb.ControllerFrame_RelayedDirective{RelayedDirective: relayed}})
}

func TestRelayedDirectiveWaitsForTheDirectOneBeforeIt(t *testing.T) {
	b := newStoppingBuild(t)
	b.receiveRelayedStop(1, 2, 1)
	require.Zero(t, b.gate.participant.GetTerm(), "a restarted node does not answer for its previous incarnation")

	b.receiveDirectStop(1, 3)
	b.receiveRelayedStop(1, 5, 4)
	require.EqualValues(t, 3, b.gate.participant.GetSequence())
	b.receiveDirectStop(1, 4)
	require.EqualValues(t, 5, b.gate.participant.GetSequence())

	b.receiveRelayedStop(1, 7, 6)
	b.receiveDirectStop(2, 6)
	require.EqualValues(t, 6, b.gate.participant.GetSequence(), "the held directive is of a deposed coordinator")
}

func TestDirectRepetitionKeepsTheDeadlineOfTheReport(t *testing.T) {
	b := newStoppingBuild(t)
	b.receiveDirectStop(1, 1)
	b.receiveRelayedStop(1, 2, 1)
	pending := b.gate.pendingReport
	require.NotNil(t, b.relay.current)

	b.receiveDirectStop(1, 2)
	b.receiveRelayedStop(1, 2, 1)
	require.Same(t, pending, b.gate.pendingReport)
	require.Nil(t, b.relay.current, "the report goes directly")
}
