//go:build linux

package network_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/knownbug"
)

// The two breakpoints have no builtin with an effect between them.
const twoHitProgram = `
def work():
    print("waiting on", get_node().name)
    wait_for_file(get_param("path"))
    breakpoint()
    breakpoint()
    return "ended"

def main(): return join_thread(spawn_thread(work, labels = {"role": "worker"}))
` + e2e.WaitForFileFunction

func TestHitsSurviveTheirNodes(t *testing.T) {
	t.Parallel()
	worker := []string{"--label", "role=worker"}
	pool, path := harness.StartNetworkPool(t, nil, [][]string{worker, worker, worker, worker, worker}), filepath.Join(t.TempDir(), "released")
	session := e2e.LaunchProgram(t, pool.Client, twoHitProgram, map[string]string{"path": path})
	node := regexp.MustCompile(`waiting on (\S+)`).FindStringSubmatch(pool.Client.WaitForLog("b-1", "waiting on"))[1]
	// The node still reaches the backups of its event log when the thread hits.
	pool.Network.CutTraffic(node, "controller-*")
	e2e.CreateFile(t, path)
	for _, line := range []int{5, 6} {
		session.RequireStop()
		require.Contains(t, pool.Client.RunAllstop("inspect", "b-1", "threads", "hit").RequireSuccess(t), fmt.Sprint("build.star:", line))
		if line == 5 {
			// An inspection of variables returns once the event log has the hit.
			pool.Client.RunAllstop("inspect", "b-1", "--html", filepath.Join(t.TempDir(), "report.html")).RequireSuccess(t)
			pool.GetDaemon(e2e.FindThread(t, session.RequireSnapshot(), "work").Node).KillProcess()
		}
		session.ResumeBuild(1)
	}
	e2e.RequireResult(t, `"ended"`, session.RequireEnd())
}

// listHitsBesideCut returns the lines of the hits that the debugger shows. Their node reaches no other, and dies in the first stop.
// With suspendsBackups, all other nodes are suspended until then.
func listHitsBesideCut(t *testing.T, suspendsBackups bool) (lines []int) {
	t.Parallel()
	worker := []string{"--label", "role=worker"}
	pool, path := harness.StartNetworkPool(t, nil, [][]string{worker, worker, worker, worker, worker}), filepath.Join(t.TempDir(), "released")
	session := e2e.LaunchProgram(t, pool.Client, twoHitProgram, map[string]string{"path": path})
	node := regexp.MustCompile(`waiting on (\S+)`).FindStringSubmatch(pool.Client.WaitForLog("b-1", "waiting on"))[1]
	signalBackups := func(signal syscall.Signal) {
		for _, other := range pool.Nodes {
			if suspendsBackups && other.Name != node {
				other.SendSignal(signal)
			}
		}
	}
	pool.Network.CutTraffic(node, "node-* !"+node)
	signalBackups(syscall.SIGSTOP)
	e2e.CreateFile(t, path)
	for stopCount := 0; !slices.Contains(lines, 6); stopCount++ {
		stopped := session.RequireStop()
		t.Logf("stop %d has %d hits after %v", stopCount, stopped.HitCount, time.Duration(stopped.Timing.PublishNs))
		if stopped.HitCount > 0 {
			frames, err := session.GetStack(session.Context, stopped.ThreadId)
			require.NoError(t, err)
			lines = append(lines, frames[0].Line)
		}
		if stopCount == 0 {
			pool.GetDaemon(node).KillProcess()
			signalBackups(syscall.SIGCONT)
		}
		session.ResumeBuild(1)
	}
	return lines
}

func TestHitOnANodeThatCannotReachItsBackupsIsShownOnce(t *testing.T) {
	require.Equal(t, []int{5, 6}, listHitsBesideCut(t, false))
}

func TestHitBesideFailedBackupsIsShownOnce(t *testing.T) {
	lines := listHitsBesideCut(t, true)
	require.Contains(t, [][]int{{5, 6}, {5, 5, 6}}, lines)
	knownbug.AllowFailure(t, "uncommitted-hit-repeats", []int{5, 6}, lines)
}
