package mesh

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
)

func TestFirstRouterDeliversAFrameOfALogRecoveryIfItCan(t *testing.T) {
	for _, test := range []struct {
		protocol             Protocol
		isStalled, usesTrunk bool
	}{{ProtocolEnvelopes, false, true}, {ProtocolLogRecovery, false, false}, {ProtocolLogRecovery, true, true}} {
		// A channel that is writing only queues its frames.
		nodeChannel, trunkChannel, trunk := &channel{isWriting: true}, &channel{isWriting: true}, &dialledChannel{}
		nodeChannel.isStalled.Store(test.isStalled)
		trunk.current.Store(trunkChannel)
		router := &Router{self: &dialledChannel{}}
		router.table.Store(&routingTable{nodes: map[ids.Node]nodeRoute{"backup": {nodeChannel, []*dialledChannel{trunk, router.self}}}})
		router.routeFrame(frameHeader{protocol: test.protocol, destination: []byte("backup")}, []byte("payload"))
		require.Equal(t, test.usesTrunk, trunkChannel.queue.Len() > 0, "%+v", test)
		require.Equal(t, !test.usesTrunk, nodeChannel.queue.Len() > 0, "%+v", test)
	}
}
