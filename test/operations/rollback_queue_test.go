//go:build linux

package operations_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"allstop/internal/base/pb"
	"allstop/test/harness"
)

func TestFileSystemRollbackRunsNoQueuedBuildTwice(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 2, controllerFlags: []string{"--max-running-builds", "1"}})
	members, storagePath := slices.Concat(p.nodes, p.controllers), p.controllers[0].getDataPath("raft.db")
	running := p.submitProgram("def main():\n    print('started')\n    wait_for_release()\n")
	p.waitForLog(running, "started")
	queued := p.submitProgram("def main(): return 1")
	for _, node := range p.nodes {
		harness.WaitUntil(t, "the node has saved the id of the queued build", func() bool {
			content, err := os.ReadFile(node.getDataPath("pool.json"))
			stored := &pb.StoredPoolHistory{}
			return err == nil && protojson.Unmarshal(content, stored) == nil && stored.History.GetLastBuild() == 2
		})
	}
	// The controller keeps running, since its restart would add a marker.
	savedContent := readStableContent(t, storagePath)
	p.releaseThreads()
	p.requireResult(queued, "1")

	stopDaemons(members...)
	require.NoError(t, os.WriteFile(storagePath, savedContent, 0o600))
	startDaemons(members...)
	p.controllers[0].waitForHealthReason("allstop controller restore")
	stopDaemons(p.controllers...)
	p.controllers[0].declareRestore()
	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	require.Contains(t, p.waitForBuild(queued).Error, "restored to a state in which the build was queued")
}

// readStableContent returns the content of path once two consecutive reads agree, so that no write overlaps it.
func readStableContent(t *testing.T, path string) (content []byte) {
	t.Helper()
	harness.WaitUntil(t, "two reads of "+path+" agree", func() bool {
		previous := content
		var err error
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		return bytes.Equal(previous, content)
	})
	return content
}
