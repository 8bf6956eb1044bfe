package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// newSlotPool returns a pool in which shard i is on nodes[i], and every node has two slots.
func newSlotPool(nodeCount int) (*testPool, *slotTable) {
	pool, table := newTestPool(nodeCount, nodeCount), &slotTable{}
	for index, node := range pool.nodes {
		node.Record.Slots = 2
		pool.shards = append(pool.shards, &pb.Shard{Id: uint32(index), Current: &pb.LogConfiguration{Owner: node.Record.Peer}})
	}
	table.setShards(pool.shards)
	table.applyHeartbeats(newNodeIndex(pool.nodes))
	return pool, table
}

func (p *testPool) reportQueue(table *slotTable, index int, length, priority uint32) {
	table.applyStatus(p.nodes[index].Record.Peer.Name, &pb.SlotStatus{MovableCounts: map[uint32]uint32{uint32(index): length}, MaxPriority: priority}, p.now)
}

func (p *testPool) reportFreeSlots(table *slotTable, index int, count uint32, version uint64) {
	table.applyStatus(p.nodes[index].Record.Peer.Name, &pb.SlotStatus{FreeSlots: &pb.FreeSlots{Count: count, Version: version}}, p.now)
}

func listMoves(table *slotTable, now time.Time) (pairs [][2]uint32) {
	for _, move := range table.planMoves(now) {
		pairs = append(pairs, [2]uint32{move.order.FromShard, move.order.ToShard})
	}
	return pairs
}

func TestSourceOfMoveIsChosenByPriorityAndThenByQueueLength(t *testing.T) {
	type queue struct{ priority, length uint32 }
	for expectedIndex, queues := range [][]queue{
		{{0, 1}, {9, 0}},
		{{0, 1}, {0, 3}, {0, 2}},
		{{0, 9}, {1, 3}, {2, 1}, {1, 1}},
	} {
		pool, table := newSlotPool(5)
		for index, queue := range queues {
			pool.reportQueue(table, index, queue.length, queue.priority)
		}
		pool.reportFreeSlots(table, 4, 1, 1)
		require.Equal(t, [][2]uint32{{uint32(expectedIndex), 4}}, listMoves(table, pool.now), queues)
	}
}

func TestMovesFillIdleNodesFirst(t *testing.T) {
	pool, table := newSlotPool(4)
	pool.reportQueue(table, 0, 7, 0)
	for index, count := range map[int]uint32{1: 1, 2: 2, 3: 2} {
		pool.reportFreeSlots(table, index, count, 1)
	}
	require.Equal(t, [][2]uint32{{0, 2}, {0, 3}, {0, 1}, {0, 2}, {0, 3}}, listMoves(table, pool.now))
	require.Equal(t, []shortage{{count: 2, isWaiting: true}}, table.listShortages())
	require.Empty(t, listMoves(table, pool.now), "the slots are reserved")
	require.Len(t, listMoves(table, pool.now.Add(reservationTimeout)), 5, "orders without an answer are repeated")
}

func TestHeartbeatRevealsSlotThatAnotherBuildHasFreed(t *testing.T) {
	pool, table := newSlotPool(2)
	pool.reportQueue(table, 0, 1, 0)
	pool.reportFreeSlots(table, 1, 0, 5)
	for version, expected := range [][][2]uint32{4: nil, 6: {{0, 1}}} {
		pool.nodes[1].Load = &pb.NodeLoad{FreeSlots: &pb.FreeSlots{Count: 1, Version: uint64(version)}}
		table.applyHeartbeats(newNodeIndex(pool.nodes))
		require.Equal(t, expected, listMoves(table, pool.now), "version %d", version)
	}
}

func TestShardNearInputsIsGivenOncePerFreeSlot(t *testing.T) {
	pool, table := newSlotPool(3)
	pool.reportFreeSlots(table, 1, 1, 1)
	require.Empty(t, table.reserveShard("node-1", map[string]string{"os": "linux"}, pool.now))
	require.Equal(t, []uint32{1}, table.reserveShard("node-1", nil, pool.now))
	require.Empty(t, table.reserveShard("node-1", nil, pool.now))
	require.Empty(t, table.reserveShard("node-9", nil, pool.now))
}

func TestThreadMovesOnlyToASlotThatItsNodeHasReserved(t *testing.T) {
	pool, table := newSlotPool(3)
	answerOrder := func(index int, step pb.MoveStep, status *pb.SlotStatus) []move {
		status.Answers = []*pb.MoveOrder{{FromShard: 0, ToShard: 1, Step: step}, {FromShard: 9, ToShard: 9, Step: step}}
		return table.applyStatus(pool.nodes[index].Record.Peer.Name, status, pool.now)
	}
	requireMove := func(expectedNode ids.Node, expectedStep pb.MoveStep, moves []move) {
		require.Len(t, moves, 1)
		require.Equal(t, expectedNode, moves[0].node)
		require.Equal(t, expectedStep, moves[0].order.Step)
	}
	pool.reportQueue(table, 0, 1, 0)
	pool.reportFreeSlots(table, 1, 1, 1)
	requireMove("node-1", pb.MoveStep_MOVE_STEP_RESERVE, table.planMoves(pool.now))

	// The node has yet to hear of a resume, so its slot seems free.
	require.Empty(t, answerOrder(1, pb.MoveStep_MOVE_STEP_REFUSE, &pb.SlotStatus{FreeSlots: &pb.FreeSlots{Count: 1}}))
	require.Empty(t, table.planMoves(pool.now))
	pool.now = pool.now.Add(moveRetryDelay)
	requireMove("node-1", pb.MoveStep_MOVE_STEP_RESERVE, table.planMoves(pool.now))
	requireMove("node-0", pb.MoveStep_MOVE_STEP_MOVE, answerOrder(1, pb.MoveStep_MOVE_STEP_MOVE, &pb.SlotStatus{}))

	requireMove("node-1", pb.MoveStep_MOVE_STEP_RELEASE, answerOrder(0, pb.MoveStep_MOVE_STEP_RELEASE, &pb.SlotStatus{MovableCounts: map[uint32]uint32{0: 1}}))
	pool.reportFreeSlots(table, 2, 1, 1)
	require.Empty(t, table.planMoves(pool.now))
	requireMove("node-2", pb.MoveStep_MOVE_STEP_RESERVE, table.planMoves(pool.now.Add(moveRetryDelay)))
}
