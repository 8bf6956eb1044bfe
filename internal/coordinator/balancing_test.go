package coordinator

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/pb"
)

func TestSourceOfMoveIsChosenByPriorityAndThenByQueueLength(t *testing.T) {
	type queue struct{ priority, length uint32 }
	for expectedIndex, queues := range [][]queue{
		{{0, 1}, {9, 0}},
		{{0, 1}, {0, 3}, {0, 2}},
		{{0, 9}, {1, 3}, {2, 1}, {1, 1}},
	} {
		c := &Coordinator{members: map[string]*member{}}
		var sources []*pb.Shard
		for index, queue := range queues {
			id, name := uint32(index), strconv.Itoa(index)
			c.members[name] = &member{slots: slotState{maxPriority: queue.priority, movableCounts: map[uint32]uint32{id: queue.length}}}
			sources = append(sources, &pb.Shard{Id: id, Current: &pb.LogConfiguration{Owner: &pb.Peer{Name: name}}})
		}
		require.Same(t, sources[expectedIndex], c.chooseSource(sources, nil), queues)
	}
}
