//go:build linux

package recovery_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
	"allstop/test/harness/testnet"
)

// singleCrashSource aborts in its first run, once the file trigger exists.
const singleCrashSource = `#include <stdlib.h>
#include <unistd.h>
int main(int count, char **arguments) {
    if (chdir(arguments[1]) != 0 || symlink("trigger", "has_run") != 0) return 0;
    while (access("trigger", F_OK) != 0) usleep(500);
    symlink("trigger", "has_crashed");
    abort();
}
`

func TestCrashDuringAHandoverStopsTheDebugger(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "cc")
	t.Parallel()
	for name, isFrozen := range map[string]bool{"before the freeze": false, "after the freeze": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leaveTimeout, directory := map[bool]string{false: "10m", true: "1s"}[isFrozen], harness.CreateSearchableDirectory(t)
			require.NoError(t, os.Chmod(directory, 0o777))
			compiler := exec.Command("cc", "-w", "-x", "c", "-", "-o", filepath.Join(directory, "worker"))
			compiler.Stdin = strings.NewReader(singleCrashSource)
			harness.RunCommand(t, compiler).RequireSuccess(t)
			hasFile := func(name string) bool {
				_, err := os.Lstat(filepath.Join(directory, name))
				return err == nil
			}
			// The delay keeps the shard frozen for long enough.
			pool := harness.StartNetworkPool(t, nil, slices.Repeat([][]string{{"--leave-timeout", leaveTimeout}}, 5))
			pool.Network.SetConditions("*", "*", testnet.Conditions{RoundTrip: 20 * time.Millisecond})
			program := harness.WriteProgram(t, `
def main():
    print("started")
    run_command([get_param("directory") + "/worker", get_param("directory")])
`)
			adapter, ctx := pool.Client.StartAdapter(), harness.NewContext(t)
			require.NoError(t, adapter.BeginSession(ctx, "launch", dapclient.Object{"program": program, "params": dapclient.Object{"directory": directory}}, nil))
			harness.WaitUntil(t, "the command runs", func() bool { return hasFile("has_run") })
			pool.GetDaemon(regexp.MustCompile(`node-\d+`).FindString(pool.Client.RunAllstop("logs", "b-1", "--json").RequireSuccess(t))).BeginDeparture()
			handoverPool{Pool: pool, t: t}.waitForHandoverPlan()
			receiptPattern := regexp.MustCompile(`"received a shard".*"shard":0,`)
			harness.WaitUntil(t, "the successor has the frozen shard", func() bool {
				return !isFrozen || slices.ContainsFunc(pool.Nodes, func(node *harness.Daemon) bool { return receiptPattern.MatchString(node.ReadLog()) })
			})
			e2e.CreateFile(t, filepath.Join(directory, "trigger"))

			stop, err := adapter.WaitForStop(ctx)
			if !isFrozen || hasFile("has_crashed") {
				require.NoError(t, err)
				require.Equal(t, "exception", stop.Reason)
			} else {
				require.Equal(t, "succeeded", pool.Client.WaitForBuild("b-1").State)
			}
		})
	}
}
