package coordinator

import (
	"context"
	"fmt"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// workspaceWait delays the start of a build while all copies of a file of its workspace may be on nodes that have not
// connected since the controller's start. The build would take that file for lost.
type workspaceWait struct {
	// searchDone closes when the build may start. It is nil without a search.
	searchDone chan struct{}
}

// startSearch searches for the workspace in the background, unless the build has started or need not wait.
func (w *workspaceWait) startSearch(ctx context.Context, c *Coordinator) {
	manifest := c.record.Program.GetWorkspace()
	hasStarted := len(c.record.Shards) > 0 && c.record.Shards[findMainShard(c.record.Shards)].Active != nil
	hasAbsentHolders := func() bool { return len(listAbsentHolders(c.pool.ListNodes())) > 0 }
	if manifest == nil || hasStarted || !hasAbsentHolders() {
		return
	}
	w.searchDone = make(chan struct{})
	go func() {
		for hasAbsentHolders() && c.store.artifacts.CheckWorkspace(ctx, c.record.Id, manifest) != nil {
			if !wakeup.SleepFor(ctx, placementInterval) {
				return
			}
		}
		close(w.searchDone)
		c.placementSignal.NotifyReceiver()
	}()
	// Most searches succeed at once, and the first round can then place the main shard.
	select {
	case <-w.searchDone:
	case <-time.After(placementInterval):
	}
}

// getWaitingReason returns "" if the build may start.
func (w *workspaceWait) getWaitingReason(nodes []*pb.NodeStatus) string {
	if w.searchDone == nil || wakeup.IsClosed(w.searchDone) {
		return ""
	}
	names := listAbsentHolders(nodes)
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("its workspace may be on %d nodes that have not connected since the controller started, such as %s; start or remove them", len(names), names[0])
}

// listAbsentHolders returns the absent nodes, or nil if they are too few to have both copies of a synced artifact.
func listAbsentHolders(nodes []*pb.NodeStatus) (names []ids.Node) {
	for _, node := range nodes {
		if node.IsAbsent {
			names = append(names, node.Record.Peer.Name)
		}
	}
	if len(names) < 2 {
		return nil
	}
	return names
}
