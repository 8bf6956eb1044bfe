package poolstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestViewHasAllCommandsOfItsIndex(t *testing.T) {
	const nodeCount = 2000
	var commands [][]byte
	for index := range nodeCount {
		record := &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(fmt.Sprint("node-", index))}}
		data, err := proto.Marshal(&pb.PoolCommand{Kind: &pb.PoolCommand_RegisterNode{RegisterNode: record}})
		require.NoError(t, err)
		commands = append(commands, data)
	}
	s, firstView := New(), make(chan *pb.PoolView)
	go func() {
		view := s.GetView()
		for view.Index == 0 {
			view = s.GetView()
		}
		firstView <- view
	}()
	_, err := s.ApplyCommands(1, commands)
	require.NoError(t, err)
	require.Equal(t, nodeCount, len((<-firstView).Nodes))
}
