//go:build linux

package recovery_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

const syncingProgram = `
def write(index):
    sync_artifact(write_artifact("content %d" % index))

def main():
    for thread in [spawn_thread(write, index) for index in range(get_param("count", 0))]:
        join_thread(thread)
    print("all are synced")
`

func computeContentDigest(index int) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, "content ", index)))
}

func downloadContent(t *testing.T, pool *harness.Pool, index int) harness.Result {
	return pool.Client.RunAllstop("artifact", "get", computeContentDigest(index), "--output", filepath.Join(t.TempDir(), "content"))
}

func TestSyncedArtifactsAndLogSurviveAllSpotNodes(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessLong(t)
	const artifactCount, spotCount = 20, 8
	pool := harness.StartPool(t, nil, append(slices.Repeat([][]string{{"--spot"}}, spotCount), nil, nil))
	build := pool.Client.SubmitProgram(syncingProgram, fmt.Sprint("count=", artifactCount))
	e2e.RequireResult(t, "null", pool.Client.WaitForBuild(build))
	for _, node := range pool.Nodes[:spotCount] {
		node.KillProcess()
	}
	for index := range artifactCount {
		downloadContent(t, pool, index).RequireSuccess(t)
	}
	require.Contains(t, pool.Client.RunAllstop("logs", build).Stdout, "all are synced")
}

func TestDownloadSaysThatASyncedArtifactIsLost(t *testing.T) {
	t.Parallel()
	harness.SkipUnlessLong(t)
	pool := harness.StartPool(t, nil, make([][]string, 6))
	e2e.RequireResult(t, "null", pool.Client.WaitForBuild(pool.Client.SubmitProgram(syncingProgram, "count=2")))
	getPath := func(node *harness.Daemon, index int) string {
		return filepath.Join(node.DataDirectory, "artifacts", "objects", computeContentDigest(index))
	}
	// The pins of the first artifact outlive its files.
	for _, node := range pool.Nodes {
		node.KillProcess()
		require.NoError(t, os.RemoveAll(getPath(node, 0)))
	}
	var holders []*harness.Daemon
	for _, node := range pool.Nodes {
		if _, err := os.Stat(getPath(node, 1)); err == nil {
			holders = append(holders, node)
		}
		node.StartProcess()
	}
	pool.WaitUntilHealthy()
	require.Contains(t, downloadContent(t, pool, 0).Stderr, "is lost: it was synced")

	for _, node := range holders {
		node.KillProcess()
	}
	require.Regexp(t, "is lost.*dead nodes could not be asked: .*"+holders[0].Name, downloadContent(t, pool, 1).Stderr)
}

func TestPoolSaysWhatItTolerates(t *testing.T) {
	t.Parallel()
	pool := harness.StartPool(t, nil, [][]string{{"--label", "zone=0"}, {"--label", "zone=1"}, {"--label", "zone=2", "--spot"}, {"--label", "zone=2", "--spot"}})
	waitForTolerance := func(expected map[string]any) {
		harness.WaitUntil(t, fmt.Sprint("the tolerance is ", expected), func() bool {
			var listing struct{ Tolerance map[string]any }
			require.NoError(t, json.Unmarshal([]byte(pool.Client.RunAllstop("nodes", "--json").Stdout), &listing))
			return fmt.Sprint(listing.Tolerance) == fmt.Sprint(expected)
		})
	}
	waitForTolerance(map[string]any{"nodes": 2, "controllers": 1, "spot": true, "zone": false, "zone_problem": "controller controller-0 has no --zone"})
	for _, controller := range pool.Controllers {
		controller.KillProcess()
		controller.StartProcess("--zone", strings.TrimPrefix(controller.Name, "controller-"))
		pool.WaitUntilHealthy()
	}
	waitForTolerance(map[string]any{"nodes": 2, "controllers": 1, "spot": true, "zone": true})

	pool.Nodes[0].KillProcess()
	harness.WaitUntil(t, "the metric has the loss", func() bool { return pool.Controllers[0].ReadMetric(`allstop_tolerated_failures{kind="nodes"}`) == 1 })
	require.Zero(t, pool.Controllers[0].ReadMetric(`allstop_tolerated_failures{kind="spot"}`))
	harness.WaitUntil(t, "nodes says why", func() bool {
		return strings.Contains(pool.Client.RunAllstop("nodes").Stderr, "one zone: no, because fewer than 2 nodes in service are outside zone 2\n  all spot nodes: no, because")
	})
}
