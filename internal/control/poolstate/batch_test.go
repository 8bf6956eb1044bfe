package poolstate

import (
	"fmt"
	"runtime"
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
	// The reader needs a processor while the entry is applied.
	for range 30 {
		s, firstView := New(), make(chan *pb.PoolView)
		go func() {
			firstView <- nil
			for s.GetViewIndex() == 0 {
				runtime.Gosched()
			}
			firstView <- s.GetView()
		}()
		<-firstView
		_, err := s.ApplyCommands(1, commands)
		require.NoError(t, err)
		require.Equal(t, nodeCount, len((<-firstView).Nodes))
	}
}
