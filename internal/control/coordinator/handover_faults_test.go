package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/store/eventlog"
)

// handoverModel answers for the nodes of a pool with one shard, as far as the faulty ones can.
type handoverModel struct {
	*testPool
	faultyNames []ids.Node
	// isSilent is set if the faulty nodes do nothing. Otherwise they only take no log.
	isSilent bool
	// startTimes has when each generation of a successor was first seen.
	startTimes map[uint32]time.Time
}

func (m *handoverModel) isAnswering(peer *pb.Peer) bool {
	return !m.isSilent || !slices.Contains(m.faultyNames, peer.Name)
}

func (m *handoverModel) canBecomeReady(log *pb.LogConfiguration) bool {
	workingCount := len(slices.DeleteFunc(slices.Clone(log.Backups), func(peer *pb.Peer) bool { return slices.Contains(m.faultyNames, peer.Name) }))
	return m.isAnswering(log.Owner) && workingCount >= eventlog.GetWriteQuorum(len(log.Backups), log.IsCopy)
}

// runRound passes one second.
func (m *handoverModel) runRound() (fatalError string) {
	const successionTimeout = 15 * time.Second
	plan, record := m.planner.newPlan(m.shards, m.nodes), m.shards[0]
	if m.canBecomeReady(record.Current) {
		m.ready[0] = max(m.ready[0], record.Current.Generation)
	}
	if log := record.Handover.GetLog(); log != nil {
		switch {
		case m.startTimes[log.Generation].IsZero():
			m.startTimes[log.Generation] = m.now
		case record.Current == record.Active && m.isAnswering(record.Current.Owner) && m.canBecomeReady(log):
			m.ready[0] = log.Generation
		case m.now.Sub(m.startTimes[log.Generation]) >= successionTimeout && m.isAnswering(log.Owner):
			plan.recoveryErrors = map[ids.Shard]recoveryError{0: {log.Generation, "overdue"}}
		}
	}
	plan.repairShards(m.ready, false, m.now)
	m.shards, m.now = plan.shards, m.now.Add(time.Second)
	return plan.fatalError
}

func TestEveryHandoverEndsOrIsUndoneAfterAFaultAtAnyStep(t *testing.T) {
	t.Parallel()
	const nodeCount, stepCount, maxRoundCount = 6, 4, 40
	for _, fault := range []string{"full disk", "silence", "refusal of logs"} {
		for step := range stepCount {
			for first := range nodeCount {
				for second := range first + 1 {
					m := &handoverModel{testPool: newTestPool(nodeCount, 1), isSilent: fault == "silence", startTimes: map[uint32]time.Time{}}
					m.placeThreads(nil, 1)
					owner, faultyNodes := m.findNode(m.shards[0].Current.Owner), []*pb.NodeStatus{m.nodes[first], m.nodes[second]}
					owner.Record.Draining = true
					for range step {
						m.runRound()
					}
					description := fmt.Sprintf("%s of the nodes %d and %d at step %d of %v", fault, first, second, step, m.shards[0])
					hasEnded := false
					for round := range maxRoundCount {
						for _, node := range faultyNodes {
							m.faultyNames = append(m.faultyNames, node.Record.Peer.Name)
							// The coordinator hears of each fault late.
							switch {
							case round < 2:
							case fault == "full disk":
								node.Impairment = diskImpairment
							case fault == "silence" && round < 4:
								node.Health = healthUnreachable
							case fault == "silence":
								node.Health = healthDead
							}
						}
						require.Empty(t, m.runRound(), description)
						hasEnded = hasEnded || m.shards[0].Handover == nil
					}
					require.True(t, hasEnded, description)
					// A node that refuses logs without reporting a cause is never replaced, so such a handover can only be undone.
					if record := m.shards[0]; fault != "refusal of logs" {
						require.Nil(t, record.Handover, description)
						require.Same(t, record.Current, record.Active, description)
						require.NotEqual(t, owner.Record.Peer.Name, record.Active.Owner.Name, description)
						require.NotContains(t, m.faultyNames, record.Active.Owner.Name, description)
					}
				}
			}
		}
	}
}
