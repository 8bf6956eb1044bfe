package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"allstop/internal/client"
	"allstop/internal/pb"
)

const (
	// slowSubmissionDelay is the time after which a submission checks whether it waits for nodes.
	slowSubmissionDelay = 2 * time.Second
	// syncNodeCount is the number of nodes that must store the workspace.
	syncNodeCount = 2
)

// submitBuild is pool.Submit, but reports on stderr if the pool has too few nodes for it to finish.
func (app *application) submitBuild(ctx context.Context, pool *client.Client, build *client.PreparedBuild) (*pb.BuildStatus, error) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() {
		select {
		case <-time.After(slowSubmissionDelay):
			app.reportNodeShortage(ctx, pool)
		case <-ctx.Done():
		}
	})
	return pool.SubmitBuild(ctx, build)
}

func (app *application) reportNodeShortage(ctx context.Context, pool *client.Client) {
	nodes, err := pool.ListNodes(ctx)
	usableCount := 0
	for _, node := range nodes {
		if node.Health == pb.NodeHealth_NODE_HEALTH_ALIVE && !node.Record.Draining {
			usableCount++
		}
	}
	// The submission reports a failure of the pool itself.
	if err == nil && usableCount < syncNodeCount {
		fmt.Fprintf(app.Stderr, "Waiting: the workspace needs %d nodes in service, and the pool has %d; see `allstop nodes`.\n", syncNodeCount, usableCount)
	}
}
