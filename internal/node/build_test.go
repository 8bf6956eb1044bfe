package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/epoch"
	"allstop/internal/membership"
	"allstop/internal/pb"
	"allstop/internal/shard"
)

// A successor that got a shard's passive state before its results would end the build without them.
func TestSuccessorOnTheSameSessionGetsNoEventsBeforeItsAssignment(t *testing.T) {
	session := &membership.Session{}
	b := &build{gate: newGate(epoch.NewParticipant(0)), session: session, eventSession: session}
	b.gate.participant.AdmitTerm(1)

	b.handleFrame(session, &pb.ControllerFrame{Term: 1})
	require.Same(t, session, b.eventSession)

	b.handleFrame(session, &pb.ControllerFrame{Term: 2})
	require.Nil(t, b.eventSession)
}

func TestNewGenerationWakesThreadsThatWaitedForThePreviousLog(t *testing.T) {
	b := &build{gate: newGate(epoch.NewParticipant(0))}
	host := &shardHost{build: b, id: 1, configuration: &pb.LogConfiguration{Generation: 2}, running: true}
	host.shard = shard.New(host.id, host)
	waiter := &thread{build: b, host: host, throttled: true}
	host.throttled = []*thread{waiter}

	host.activateLog()
	require.Equal(t, []*thread{waiter}, b.gate.deferred, "the thread runs once the gate opens")
}
