//go:build linux

package network_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// A client picks its first controller at random, so nine commands miss the one that is cut off in 3% of the runs.
func TestClientsLeaveAControllerWithoutNodes(t *testing.T) {
	t.Parallel()
	pool := harness.StartNetworkPool(t, nil, make([][]string, 3))
	const source = "def main():\n    print('line')\n    return write_artifact('content')\n"
	build := pool.Client.RunProgram(source).Build
	pool.Network.CutTraffic("controller-1", "node-*")
	for range 3 {
		for _, arguments := range [][]string{
			{"artifact", "get", fmt.Sprintf("%x", sha256.Sum256([]byte("content"))), "--output", filepath.Join(t.TempDir(), "output")},
			{"logs", build},
			{"run", harness.WriteProgram(t, source)},
		} {
			startTime := time.Now()
			result := pool.Client.RunAllstop(arguments...)
			if output := result.RequireSuccess(t); arguments[0] == "logs" {
				require.Contains(t, output, "] line\n")
			}
			require.Less(t, time.Since(startTime), 20*time.Second, arguments[0])
			t.Logf("%s took %.1f s", arguments[0], time.Since(startTime).Seconds())
		}
	}
}
