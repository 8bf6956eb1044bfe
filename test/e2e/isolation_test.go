package e2e_test

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterpreterCrashFailsOnlyItsBuild(t *testing.T) {
	cluster := startSingleSlotCluster(t)
	crashing := submitRunaway(cluster, "while True: sleep_ms(10)")
	output, err := exec.Command("pgrep", "-P", strconv.Itoa(cluster.GetMember(runawayNode).PID), "-f", "^allstop-interpreter").Output()
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(output)))
	require.NoError(t, err)
	bystander := submitRunaway(cluster, "return len([sleep_ms(10) for _ in range(200)])")
	process, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, process.Kill())
	requireFailure(t, cluster.WaitForBuild(crashing), "interpreter process has ended: signal: killed")
	requireResult(t, "200", cluster.WaitForBuild(bystander))
}
