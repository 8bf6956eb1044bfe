// Package executor runs the native commands of one build on one node. For each command it fetches the inputs, waits
// for CPU slots, runs the process and stores the outputs. It also runs a command again when one of its outputs is lost.
//
// It knows nothing of threads, shards or stops. All its methods are safe for concurrent use.
package executor

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/actioncache"
	"allstop/internal/exec/command"
	"allstop/internal/exec/commanddebug"
	"allstop/internal/exec/fileview"
	"allstop/internal/net/transport"
	"allstop/internal/node/health"
	"allstop/internal/store/artifact"
)

// maxTransferCount bounds the concurrent transfers of one builtin.
const maxTransferCount = 32

// Host is what an executor needs from its build. The executor holds no lock when it calls these methods.
type Host interface {
	// StartTimeout calls expire after delayNs on the build clock, unless stop is called first.
	StartTimeout(delayNs int64, expire func()) (stop func() (hasExpired bool))
	// FindShardOwner returns nil if the owner of the shard is not known.
	FindShardOwner(id ids.Shard) *pb.Peer
	// HandleSlotChange is called when the supply of CPU slots, or the demand for them, has changed.
	HandleSlotChange()
	// NewHitHandler returns command.Process.HandleHit for job, which is nil unless a thread waits for it.
	NewHitHandler(job *Job) func(context.Context, *pb.Hit)
	// TraceRegeneration sets the handlers of a job that has no thread.
	TraceRegeneration(job *Job)
	// QueryClient sends a query to the build's client, through the coordinator.
	QueryClient(ctx context.Context, query []byte) ([]byte, error)
}

// Shared holds what the executors of one node have in common.
type Shared struct {
	Peers    *transport.Peers
	Views    *fileview.Service
	Cache    *actioncache.Cache
	Debugger *commanddebug.Service
	Health   *health.Monitor
}

// Config holds the dependencies of an Executor.
type Config struct {
	Build     ids.Build
	Node      *pb.NodeRecord
	Artifacts *artifact.Service
	Commands  *command.Group
	Host      Host
	Shared    *Shared
}

// Executor runs the commands of one build.
type Executor struct {
	Config
	staging       stagingQueue
	regenerations singleflight.Group
	// memberDigests caches the results of readInputDigest, by the digest of the directory and the name in it.
	memberDigests sync.Map
	// producerInputs caches the answers of LineageService, by getLineageKey.
	producerInputs sync.Map
	views          *fileview.Store
	submission     atomic.Pointer[submission]
}

// New returns an executor without jobs.
func New(config Config) *Executor {
	e := &Executor{Config: config, staging: stagingQueue{capacity: int(config.Node.Slots)}}
	e.views = e.newViewStore()
	return e
}

// FitsNode reports whether node is large enough for request.
func FitsNode(node *pb.NodeRecord, request *pb.CommandRequest) bool {
	return request.Cpus <= node.Slots && request.MemoryMib <= node.MemoryMib
}

// computeReservation returns the CPU slots and the memory limit in MiB of a command on node. Each slot comes with
// an equal share of the memory, so the limits of the running commands never add up to more than the node has.
func computeReservation(node *pb.NodeRecord, request *pb.CommandRequest) (slotCount int, memoryMiB uint32) {
	slots, memory := uint64(node.Slots), uint64(max(node.MemoryMib, 1))
	if request.MemoryMib == 0 {
		return int(request.Cpus), uint32(memory * min(uint64(request.Cpus), slots) / slots)
	}
	return int(max(uint64(request.Cpus), (uint64(request.MemoryMib)*slots+memory-1)/memory)), request.MemoryMib
}

func forEachInParallel[T any](ctx context.Context, items []T, process func(context.Context, T) error) error {
	if len(items) == 1 {
		return process(ctx, items[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTransferCount)
	for _, item := range items {
		group.Go(func() error { return process(ctx, item) })
	}
	return group.Wait()
}

// ComputeMemoryMiB returns what commands may use of a node with memorySize bytes. The rest is for the agent and
// the kernel, which would otherwise kill commands that are within their limits.
func ComputeMemoryMiB(memorySize uint64) uint32 {
	const maxReservedSize = 1 << 30
	return uint32((memorySize - min(memorySize/4, maxReservedSize)) >> 20)
}
