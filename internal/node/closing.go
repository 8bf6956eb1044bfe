package node

import (
	"context"
	"maps"
	"slices"
	"weak"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/node/executor"
	"allstop/internal/node/heaplimit"
)

// The removal of an ended build's files may stall on the disk. Nothing that it uses refers to the build, so
// the memory of that is free meanwhile, and no heap scan suspends other builds for it.

// closingBuild is what remains of an ended build until its commands and their files are gone. It implements heaplimit.Build.
type closingBuild struct {
	reference weak.Pointer[build]
	executor  *executor.Executor
}

func (*closingBuild) IsClosing() bool                          { return true }
func (*closingBuild) HasFailed() bool                          { return false }
func (*closingBuild) SuspendThreads() (resume func())          { return func() {} }
func (*closingBuild) HasUnsuspendedThreads() bool              { return false }
func (*closingBuild) GetRequestedSize() int                    { return 0 }
func (*closingBuild) MeasureMemory(int) *heaplimit.BuildCharge { return &heaplimit.BuildCharge{} }

// removeBuild returns once the commands of build id are dead, with the result of command.Group.ListSurvivors.
func (n *node) removeBuild(id ids.Build) (survivors []string) {
	closing := n.beginClosing(id)
	if closing == nil {
		return nil
	}
	closing.executor.Commands.Close()
	closing.executor.RemoveViews()
	n.mu.Lock()
	if n.closingBuilds[id] == closing {
		delete(n.closingBuilds, id)
	}
	n.mu.Unlock()
	return closing.executor.Commands.ListSurvivors()
}

// beginClosing returns nil if build id is neither open nor closing.
func (n *node) beginClosing(id ids.Build) *closingBuild {
	var closing *closingBuild
	b := n.findBuild(id)
	if b != nil {
		reference := weak.Make(b)
		closing = &closingBuild{reference: reference, executor: b.executor}
		n.heap.AddEndedBuild(func() bool { return reference.Value() == nil })
		b.close()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if b != nil && n.builds[id] == b {
		n.closingBuilds[id] = closing
		delete(n.builds, id)
		n.memory.setBuildCount(len(n.builds))
	}
	return n.closingBuilds[id]
}

// removeAllBuilds calls removeBuild for the open builds, and then for those that were closing already.
func (n *node) removeAllBuilds() {
	n.mu.RLock()
	buildIDs := slices.AppendSeq(slices.Collect(maps.Keys(n.builds)), maps.Keys(n.closingBuilds))
	n.mu.RUnlock()
	for _, id := range buildIDs {
		n.removeBuild(id)
	}
}

// listHeapBuilds returns the open builds, and the closing ones that still have their memory.
func (n *node) listHeapBuilds() (builds []heaplimit.Build) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, b := range n.builds {
		builds = append(builds, b)
	}
	for _, closing := range n.closingBuilds {
		if closing.reference.Value() != nil {
			builds = append(builds, closing)
		}
	}
	return builds
}

// weakHost is the executor.Host of a build, and does not keep that in memory.
type weakHost struct{ reference weak.Pointer[build] }

func (h weakHost) StartTimeout(delayNs int64, expire func()) (stop func() bool) {
	if b := h.reference.Value(); b != nil {
		return b.StartTimeout(delayNs, expire)
	}
	return func() bool { return false }
}

func (h weakHost) FindShardOwner(id ids.Shard) *pb.Peer {
	if b := h.reference.Value(); b != nil {
		return b.FindShardOwner(id)
	}
	return nil
}

func (h weakHost) HandleSlotChange() {
	if b := h.reference.Value(); b != nil {
		b.HandleSlotChange()
	}
}

func (h weakHost) TraceRegeneration(job *executor.Job) {
	job.HandleStart, job.HandleExit = func() {}, func(*pb.CommandResult) {}
	if b := h.reference.Value(); b != nil {
		b.TraceRegeneration(job)
	}
}

func (h weakHost) QueryClient(ctx context.Context, query []byte) ([]byte, error) {
	if b := h.reference.Value(); b != nil {
		return b.QueryClient(ctx, query)
	}
	return nil, context.Canceled
}

func (h weakHost) NewHitHandler(job *executor.Job) func(context.Context, *pb.Hit) {
	if b := h.reference.Value(); b != nil {
		return b.NewHitHandler(job)
	}
	return nil
}
