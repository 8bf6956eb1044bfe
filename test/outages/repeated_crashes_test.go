//go:build linux

package outages_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// findCommandNode returns the node on which the command of the thread "target" sleeps, or "".
func findCommandNode(t *testing.T, cluster *harness.Cluster, build string) string {
	snapshot := cluster.PauseBuild(build)
	defer func() { cluster.RunAllstop("resume", build).RequireSuccess(t) }()
	for _, thread := range snapshot.Threads {
		if thread.Name == "target" && strings.Contains(cluster.RunAllstop("inspect", build, "processes", fmt.Sprint(thread.ID)).Stdout, "sleep 600") {
			return thread.Node
		}
	}
	return ""
}

func TestEdgeWhoseNodesKeepCrashingRunsOnTheClient(t *testing.T) {
	t.Parallel()
	pool, w := harness.StartPool(t, nil, make([][]string, poolNodeCount)), newNinjaWorkload(t)
	w.writeFile("target.tool", "#!/bin/sh\n"+`[ "$IS_CLIENT" ] || sleep 600; echo "target$IS_CLIENT" >target`)
	client := startProcess(t, pool.Client, append(w.arguments, "--explain")...)
	build := client.waitForOutput(`(b-\d+): started`)
	countRecoveries := func() (count int) {
		for _, node := range pool.Nodes {
			count += strings.Count(node.ReadLog(), "recovered a shard")
		}
		return count
	}
	// A recovery during a pause does not count, so it can take more than five crashes.
	for crashCount := 0; ; crashCount++ {
		var name string
		harness.WaitUntil(t, "the command runs on a node or has ended", func() bool {
			name = findCommandNode(t, pool.Client, build)
			_, err := os.Stat(w.getPath("out/target"))
			return name != "" || err == nil
		})
		if name == "" {
			require.GreaterOrEqual(t, crashCount, 5)
			break
		}
		require.Less(t, crashCount, 10)
		node, recoveryCount := pool.GetDaemon(name), countRecoveries()
		node.KillProcess()
		node.StartProcess()
		harness.WaitUntil(t, "a shard is recovered", func() bool { return countRecoveries() > recoveryCount })
		pool.WaitUntilHealthy()
	}
	w.writeFile("open", "")
	client.requireExit(0)
	w.requireOutputs()
}
