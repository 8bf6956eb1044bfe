//go:build linux

package clientagent_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// tickProgram runs tick.sh in the thread "local", between two calls.
const tickProgram = `
def run_local():
    call_client("before")
    print("node", get_node().name)
    exit_code = run_on_client("tick")
    call_client("after")
    return exit_code

def main():
    return join_thread(spawn_thread(run_local, name = "local"))
`

func TestCallsCarryValues(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), `
def echo(index):
    return call_client(index) + call_client(index, activity = "artifact")

def count_up(count):
    if count < 3:
        call_client(str(count))
        continue_as(count_up, count + 1)

def main():
    join_thread(spawn_thread(count_up, 0))
    large = (b"\xff", "x" * (8 << 20), {"key": struct(field = [1.5, None])})
    threads = [spawn_thread(echo, index) for index in range(500)]
    return [call_client(large) == large, [join_thread(thread) for thread in threads] == list(range(0, 1000, 2)), run_on_client("exit")]
`, map[string]string{"exit": "exit 7"})
	b.releaseCommand(`[true, true, 7]`)
	require.Equal(t, "0\n1\n2\n", b.readFile("calls"))
}

func TestCallErrors(t *testing.T) {
	t.Parallel()
	cluster := harness.BorrowCluster(t)
	for expression, expected := range map[string]string{
		`call_client("refuse")`:               "call_client: the test client refuses this call",
		`call_client([get_current_thread()])`: "of type Thread, cannot leave the build",
		`call_client(1, activity = "sleep")`:  `activity is "sleep"`,
	} {
		b := startBuild(t, cluster, "def main():\n    "+expression+"\n", nil)
		e2e.RequireFailure(t, b.WaitForBuild(b.id), expected)
	}
	e2e.RequireFailure(t, cluster.RunProgram("def main():\n    run_on_client(1)\n"), "the build has no client agent")
}

func TestOnlyTheSubmitterCanJoin(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	b.waitForTicks()
	config, err := client.LoadConfig(b.ConfigPath)
	require.NoError(t, err)
	pool, err := client.New(config)
	require.NoError(t, err)
	defer pool.Close()
	ctx := harness.NewContext(t)
	id, err := client.ParseBuildID(b.id)
	require.NoError(t, err)
	build, err := pool.GetBuild(ctx, id)
	require.NoError(t, err)
	// The same user, with all that the pool tells about the build.
	for _, key := range [][]byte{nil, build.ClientKeyDigest} {
		err := pool.CallBuild(ctx, id, func(ctx context.Context, connection grpc.ClientConnInterface) error {
			stream, err := pb.NewClientAgentServiceClient(connection).JoinBuild(ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.ClientFrameBatch{Hello: &pb.ClientHello{Build: id, Key: key}}))
			_, err = stream.Recv()
			return err
		})
		require.Equal(t, codes.PermissionDenied, status.Code(err), "%v", err)
	}
	b.releaseCommand("0")
}

func TestCommandRunsOnceAcrossFailures(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.StartCluster(t, 4, "--controllers", "3"), tickProgram, nil)
	b.waitForTicks()
	_, node, _ := strings.Cut(strings.TrimSpace(b.WaitForLog(b.id, "node ")), "node node")
	b.KillMember("node" + node)
	b.StartMembers()
	b.KillMember(b.findCoordinator())
	b.waitForTicks()
	require.Equal(t, "stopped", e2e.FindThread(t, b.pauseCompletely(), "local").State)
	b.runOnBuild("resume")
	b.releaseCommand("0")
	require.Equal(t, "before\nafter\n", b.readFile("calls"))
	require.Len(t, strings.Fields(b.readFile("starts")), 1)
}

func (b *testBuild) findCoordinator() string {
	b.t.Helper()
	listing := b.RunAllstop("ps", "--json").RequireSuccess(b.t)
	return harness.DecodeJSON[struct {
		Builds []struct{ Coordinator string }
	}](b.t, listing).Builds[0].Coordinator
}

func TestRestartReplacesTheCommand(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	b.waitForTicks()
	firstPID := b.readFile("starts")
	b.runOnBuild("restart", fmt.Sprint(e2e.FindThread(t, b.pauseCompletely(), "local").ID))
	require.True(t, e2e.IsProcessAlive(firstPID), "a restart takes effect at the resume")
	b.runOnBuild("resume")
	harness.WaitUntil(t, "the command has started again", func() bool { return len(strings.Fields(b.readFile("starts"))) == 2 })
	require.False(t, e2e.IsProcessAlive(firstPID))
	b.releaseCommand("0")
	require.Equal(t, "before\nbefore\nafter\n", b.readFile("calls"))
}

func TestCancellationKillsTheCommand(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), `
def run_local():
    run_on_client("tick")

def main():
    thread = spawn_thread(run_local)
    run_on_client("await_start")
    cancel_thread(thread)
    return run_on_client("await_exit")
`, map[string]string{"await_start": "until test -s ticks; do sleep 0.01; done", "await_exit": "while kill -0 $(cat starts); do sleep 0.01; done"})
	e2e.RequireResult(t, "0", b.WaitForBuild(b.id))
}

func TestKillReturnsOnceTheFrozenCommandIsDead(t *testing.T) {
	t.Parallel()
	b := startBuild(t, harness.BorrowCluster(t), tickProgram, nil)
	b.waitForTicks()
	b.pauseCompletely()
	result := b.RunAllstop("kill", b.id)
	result.RequireSuccess(t)
	require.NotContains(t, result.Stderr, "not confirmed")
	require.False(t, e2e.IsProcessAlive(b.readFile("starts")))
	require.NoError(t, b.process.Wait())
}
