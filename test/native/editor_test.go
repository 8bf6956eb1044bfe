//go:build linux

package native_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// attachEditor returns once the editor has the stop of build.
func attachEditor(t testing.TB, cluster *harness.Cluster, build, workspace string) *dapclient.Client {
	client, ctx := harness.StartAdapter(t), harness.NewContext(t)
	require.NoError(t, client.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": cluster.ConfigPath, "workspace": workspace}, nil))
	_, err := client.WaitForStop(ctx)
	require.NoError(t, err)
	return client
}

func findFrame(t *testing.T, client *dapclient.Client, thread int, name string) dap.StackFrame {
	t.Helper()
	frames, err := client.GetStack(harness.NewContext(t), thread)
	require.NoError(t, err)
	index := slices.IndexFunc(frames, func(frame dap.StackFrame) bool { return frame.Name == name })
	require.NotEqual(t, -1, index, "no frame %s in %v", name, frames)
	return frames[index]
}

const listingProgram = `
def run_sleep():
    run_command(["sleep", "3600"])
def wait():
    receive_message()
def main():
    for function in [wait] * get_param("idle", 0) + [run_sleep] * get_param("commands", 1):
        spawn_thread(function)
    receive_message()
`

func TestListingOfAnySizeHasNativeFrames(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, "--controllers", "1", "--slots", "65")
	for _, param := range []string{"idle=10", "idle=1000", "commands=65"} {
		build := cluster.SubmitProgram(listingProgram, param)
		harness.WaitUntil(t, "all commands have started", func() bool {
			pauseAtReport(t, cluster, build, "processes", "sleep 3600")
			threads := cluster.RunAllstop("inspect", build, "--json").RequireSuccess(t)
			hasStarted := !strings.Contains(threads, "waits_for_slot") && !strings.Contains(threads, `"queued"`) && harness.DecodeJSON[dapclient.Snapshot](t, threads).Threads[0].Activity == "receive"
			if !hasStarted {
				cluster.RunAllstop("resume", build).RequireSuccess(t)
			}
			return hasStarted
		})
		snapshot, client := cluster.InspectBuild(build), attachEditor(t, cluster, build, t.TempDir())
		thread := e2e.FindThread(t, snapshot, "run_sleep").ID
		var pending dapclient.Pending
		for _, listed := range snapshot.Threads {
			if request := client.SendRequest("stackTrace", dapclient.Object{"threadId": listed.ID}); listed.ID == thread {
				pending = request
			}
		}
		var stack dap.StackTraceResponseBody
		require.NoError(t, pending.WaitForResponse(harness.NewContext(t), &stack))

		// A repeated request is never part of a listing.
		for range 2 {
			frames, err := client.GetStack(harness.NewContext(t), thread)
			require.NoError(t, err)
			require.Equal(t, stack.StackFrames, frames)
		}
		findFrame(t, client, thread, "run_command")
		require.Equal(t, stack.StackFrames[len(stack.StackFrames)-1], findFrame(t, client, thread, "run_sleep"))
	}
}
