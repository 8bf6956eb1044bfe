package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// encodingPool encodes each frame, as a node session does, and accepts each update at once.
type encodingPool struct {
	nodes []*pb.NodeStatus
	// mutex guards buffer, since the answers to clients come from other goroutines than the event loop.
	mutex  sync.Mutex
	buffer []byte
	// handleFrame, unless nil, sees each encoded frame.
	handleFrame func(node ids.Node, encoded []byte)
}

func (p *encodingPool) ListNodes() []*pb.NodeStatus { return p.nodes }

func (p *encodingPool) HasBetterController(ids.Build, []*pb.NodeStatus) bool { return false }

func (p *encodingPool) SendFrame(frame *pb.ControllerFrame, nodes ...ids.Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.buffer, _ = transport.AppendMessage(p.buffer[:0], frame)
	if p.handleFrame != nil {
		for _, node := range nodes {
			p.handleFrame(node, p.buffer)
		}
	}
}

func (p *encodingPool) SendControlFrame(frame *pb.ControllerFrame, nodes []ids.Node, _ func(int)) {
	p.SendFrame(frame, nodes...)
}

func (p *encodingPool) UpdateBuild(context.Context, *pb.BuildUpdate) (*pb.BuildRecord, error) {
	return nil, nil
}

func newEncodingPool(nodeCount int) *encodingPool {
	pool := &encodingPool{nodes: newTestPool(nodeCount, nodeCount).nodes}
	for index, node := range pool.nodes {
		node.Record.Peer.Address, node.Record.Peer.Incarnation = fmt.Sprintf("10.0.%d.%d:7420", index/256, index%256), rand.Uint64()
		node.Record.Labels = map[string]string{"os": "linux", membership.ZoneLabel: fmt.Sprint(index % 3)}
	}
	return pool
}

func runLeaseRound(t testing.TB, p *placer, count uint32) {
	p.c.leaseRequests = []leaseRequest{{&pb.LeaseRequest{Count: count}, "node-0"}}
	require.NoError(t, p.runRound(t.Context()))
}

// growBuild spreads a new build over all nodes of pool, with the lease sizes that one spawning node requests.
func growBuild(t testing.TB, pool *encodingPool) *placer {
	c := New(Config{Record: &pb.BuildRecord{Id: 1, Term: 1, Program: &pb.Program{}}, Pool: pool})
	t.Cleanup(c.stop)
	go c.loop.ServeEvents(c.done, c)
	p := &placer{c: c, planner: newPlanner(len(pool.nodes))}
	for _, count := range []uint32{4, 32, 256, 2048} {
		runLeaseRound(t, p, count)
	}
	require.Len(t, c.members, len(pool.nodes))
	return p
}

func runSizes(b *testing.B, run func(b *testing.B, pool *encodingPool)) {
	for _, nodeCount := range []int{300, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) { run(b, newEncodingPool(nodeCount)) })
	}
}

func BenchmarkGrowBuild(b *testing.B) {
	runSizes(b, func(b *testing.B, pool *encodingPool) {
		for b.Loop() {
			growBuild(b, pool)
		}
	})
}

// BenchmarkLeaseFromEveryNode is one round in which a thread on every node begins to spawn.
func BenchmarkLeaseFromEveryNode(b *testing.B) {
	runSizes(b, func(b *testing.B, pool *encodingPool) {
		p := growBuild(b, pool)
		for b.Loop() {
			for name := range p.c.members {
				p.c.leaseRequests = append(p.c.leaseRequests, leaseRequest{&pb.LeaseRequest{Count: 4}, name})
			}
			require.NoError(b, p.runRound(b.Context()))
		}
	})
}

func BenchmarkIdleRound(b *testing.B) {
	runSizes(b, func(b *testing.B, pool *encodingPool) {
		p := growBuild(b, pool)
		for b.Loop() {
			require.NoError(b, p.runRound(b.Context()))
		}
	})
}

// BenchmarkSlotStatus is one status in a saturated build, in which every node has a queue.
func BenchmarkSlotStatus(b *testing.B) {
	runSizes(b, func(b *testing.B, pool *encodingPool) {
		c := growBuild(b, pool).c
		sendStatus := func(record *pb.Shard) {
			status := &pb.SlotStatus{MovableCounts: map[uint32]uint32{record.Id: 5}}
			c.HandleFrame(record.Current.Owner.Name, &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_SlotStatus{SlotStatus: status}})
		}
		for _, record := range c.shards {
			sendStatus(record)
		}
		for b.Loop() {
			sendStatus(c.shards[rand.N(len(c.shards))])
		}
	})
}

// BenchmarkPassiveEvents is one step of termination detection, with traffic on every link.
func BenchmarkPassiveEvents(b *testing.B) {
	runSizes(b, func(b *testing.B, pool *encodingPool) {
		c := growBuild(b, pool).c
		passive := &pb.PassiveState{ThreadCount: 1, Sent: make([]uint64, len(c.shards))}
		for index := range passive.Sent {
			passive.Sent[index] = 1
		}
		events := &pb.BuildEvents{}
		for b.Loop() {
			record := c.shards[rand.N(len(c.shards))]
			events.Sequence, events.Shards = events.Sequence+1, []*pb.ShardEvents{{Shard: record.Id, Generation: 1, Passive: passive}}
			c.HandleFrame(record.Current.Owner.Name, &pb.NodeFrame{Term: 1, Kind: &pb.NodeFrame_Events{Events: events}})
		}
	})
}

func (*encodingPool) PingNode(ids.Node, transport.Lane) {}

func BenchmarkChooseOwner(b *testing.B) {
	runSizes(b, func(b *testing.B, pool *encodingPool) {
		for _, node := range pool.nodes {
			node.Load = &pb.NodeLoad{SlotDemand: rand.Uint32N(8)}
		}
		plan := newPlanner(len(pool.nodes)).newPlan(nil, pool.nodes)
		for b.Loop() {
			plan.chooseOwner(nil)
		}
	})
}
