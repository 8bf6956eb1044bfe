package harness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
)

// On a busy host a node can miss the deadline of any stop. A test that needs all threads therefore waits for the late nodes.

// WaitForCompleteStop refreshes the present stop of build until it is complete, and returns its snapshot.
func (c *Cluster) WaitForCompleteStop(build string) (snapshot dapclient.Snapshot) {
	c.t.Helper()
	WaitUntil(c.t, "the stop is complete", func() bool {
		if snapshot = c.InspectBuild(build); !snapshot.Complete {
			c.RunAllstop("refresh", build).RequireSuccess(c.t)
		}
		return snapshot.Complete
	})
	return snapshot
}

// PauseBuild returns the snapshot of a complete stop.
func (c *Cluster) PauseBuild(build string) dapclient.Snapshot {
	c.t.Helper()
	c.RunAllstop("pause", build).RequireSuccess(c.t)
	return c.WaitForCompleteStop(build)
}

// PauseBuildWithoutRefresh resumes each partial stop, and returns the first stop that is complete when it is announced.
// Unlike PauseBuild, it fails if a node or the client always misses the deadline.
func (c *Cluster) PauseBuildWithoutRefresh(build string) (snapshot dapclient.Snapshot) {
	c.t.Helper()
	WaitUntil(c.t, "a stop is complete without a refresh", func() bool {
		if snapshot = DecodeJSON[dapclient.Snapshot](c.t, c.RunAllstop("pause", build, "--json").RequireSuccess(c.t)); !snapshot.Complete {
			c.RunAllstop("resume", build).RequireSuccess(c.t)
		}
		return snapshot.Complete
	})
	return snapshot
}

// WaitForCompleteSnapshot is WaitForCompleteStop for the stop that adapter has announced.
func WaitForCompleteSnapshot(t testing.TB, adapter *dapclient.Client) (snapshot dapclient.Snapshot) {
	t.Helper()
	ctx := NewContext(t)
	WaitUntil(t, "the snapshot is complete", func() bool {
		var err error
		snapshot, err = adapter.GetSnapshot(ctx)
		require.NoError(t, err)
		if !snapshot.Complete {
			require.NoError(t, adapter.CallAdapter(ctx, "evaluate", dapclient.Object{"expression": ":refresh", "context": "repl"}, nil))
		}
		return snapshot.Complete
	})
	return snapshot
}
