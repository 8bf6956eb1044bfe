package poolsession

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
	"allstop/internal/threads/shard"
)

const (
	// minNodeCount is an owner of threads and its backup.
	minNodeCount = 2
	// minQueuedCount is the least number of jobs that wait on nodes, so that a free slot need not wait for the client.
	minQueuedCount = 8
	// maxExtraJobCount bounds the further jobs that a series of cache hits admits, since a hit takes no CPU slot.
	maxExtraJobCount = 128
	// maxTransitFactor bounds the jobs between the client and the nodes, as a multiple of the slots.
	maxTransitFactor = 2
	// poolRefreshInterval is how soon a build uses nodes that have joined.
	poolRefreshInterval = 10 * time.Second
	// emptyPoolTimeout equals the timeout after which a client that can finish alone gives up the controllers.
	emptyPoolTimeout = 30 * time.Second
)

var errNoLiveNode = status.Error(codes.Unavailable, "fewer than two nodes are in service, or none that the build can use")

// Capacity decides how many remote jobs are in flight. The others wait in the engine, where the critical path can overtake them.
// It is safe for concurrent use.
type Capacity struct {
	labels       map[string]string
	maxNodeCount int
	// liveIncarnations is from the last measurement, and hasLostNode is set once one of them has gone. Measurements are never concurrent.
	liveIncarnations map[uint64]bool
	hasLostNode      bool

	mutex         sync.Mutex
	size          PoolSize
	extraJobCount int
	// dispatchTime and commandTime are decaying sums of the arguments of RecordTimes.
	dispatchTime, commandTime float64
}

// PoolSize describes the nodes that a build can use.
type PoolSize struct{ nodeCount, SlotCount, MaxSlotCount int }

// measurePool fails if no node can take a thread.
func (c *Capacity) measurePool(ctx context.Context, pool *client.Client) error {
	nodes, err := pool.ListNodes(ctx)
	if err != nil {
		return err
	}
	c.recordLiveNodes(nodes)
	if len(c.labels) > 0 && !slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return shard.MatchNode(node.Record, c.labels) }) {
		return &client.ProgramError{Err: fmt.Errorf("no node has the labels %s; `allstop nodes` lists those that exist", shard.FormatLabels(c.labels))}
	}
	size, serviceCount := PoolSize{}, 0
	for _, node := range nodes {
		if node.Health == pb.NodeHealth_NODE_HEALTH_DEAD || node.Record.Draining {
			continue
		}
		serviceCount++
		if slotCount := int(node.Record.Slots); shard.MatchNode(node.Record, c.labels) && (c.maxNodeCount == 0 || size.nodeCount < c.maxNodeCount) {
			size = PoolSize{size.nodeCount + 1, size.SlotCount + slotCount, max(size.MaxSlotCount, slotCount)}
		}
	}
	if size.nodeCount == 0 || serviceCount < minNodeCount {
		return errNoLiveNode
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size = size
	return nil
}

func (c *Capacity) recordLiveNodes(nodes []*pb.NodeStatus) {
	live := map[uint64]bool{}
	for _, node := range nodes {
		if node.Health != pb.NodeHealth_NODE_HEALTH_DEAD {
			live[node.Record.Peer.Incarnation] = true
		}
	}
	for incarnation := range c.liveIncarnations {
		c.hasLostNode = c.hasLostNode || !live[incarnation]
	}
	c.liveIncarnations = live
}

// monitorPool returns when ctx ends. It calls handleLoss after each measurement once no node could take a thread for emptyPoolTimeout.
// After the loss of any node it calls restoreFiles, until that returns true.
func (c *Capacity) monitorPool(ctx context.Context, pool *client.Client, handleLoss func(cause error), restoreFiles func(context.Context) bool) {
	for emptyDuration := time.Duration(0); wakeup.SleepFor(ctx, poolRefreshInterval); {
		// After an error, the last size remains.
		err := c.measurePool(ctx, pool)
		if err == nil && c.hasLostNode {
			attemptCtx, cancel := context.WithTimeout(ctx, emptyPoolTimeout)
			c.hasLostNode = !restoreFiles(attemptCtx)
			cancel()
		}
		if _, lacksLabels := errors.AsType[*client.ProgramError](err); !lacksLabels && !errors.Is(err, errNoLiveNode) {
			emptyDuration = 0
		} else if emptyDuration += poolRefreshInterval; emptyDuration > emptyPoolTimeout {
			handleLoss(fmt.Errorf("the pool has had too few nodes for %v", emptyPoolTimeout))
		}
	}
}

// GetSize returns the last measured size of the pool.
func (c *Capacity) GetSize() PoolSize {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// GetJobCount returns the number of remote jobs that should be in flight.
func (c *Capacity) GetJobCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size.SlotCount + max(c.size.SlotCount/4+c.countTransitJobsLocked(), minQueuedCount) + c.extraJobCount
}

// countTransitJobsLocked returns the jobs that are on their way to a node or back while all slots are busy. By Little's law, they
// relate to the slots as their latency does to the duration of a command. The way back is taken to be as long as the dispatch.
func (c *Capacity) countTransitJobsLocked() int {
	if c.commandTime == 0 {
		return 0
	}
	return int(float64(c.size.SlotCount) * min(2*c.dispatchTime/c.commandTime, maxTransitFactor))
}

// RecordTimes takes NodeRun.DispatchLatency and the duration of the command of a run that was no cache hit.
// Neither includes the wait for a slot, which more jobs would lengthen. The sums cover about the last run on each slot.
func (c *Capacity) RecordTimes(dispatchLatency, commandDuration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	decay := 1 - 1/float64(max(c.size.SlotCount, minQueuedCount))
	c.dispatchTime, c.commandTime = c.dispatchTime*decay+dispatchLatency.Seconds(), c.commandTime*decay+commandDuration.Seconds()
}

// RecordRun admits more jobs after a cache hit, and resets their number after a miss.
func (c *Capacity) RecordRun(isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.extraJobCount = min(c.extraJobCount+2, maxExtraJobCount); !isCached {
		c.extraJobCount = 0
	}
}
