package operations_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// networkTest is a running `allstop test` whose only test sends one request in each run.
type networkTest struct {
	*pool
	project         string
	client          *exec.Cmd
	output          strings.Builder
	firstConnection net.Conn
	requestCount    atomic.Int32
	// replyMutex, while locked, delays the replies to all requests but the first.
	replyMutex sync.Mutex
}

// startNetworkTest returns once the first run waits for its reply on n2, which has a small disk and the label role=tester.
// After the reply the test runs script, in which $number is the request count.
func startNetworkTest(t *testing.T, script string) *networkTest {
	harness.SkipWithoutPrograms(t, "cmake", "ninja", "bash")
	n := &networkTest{pool: startPool(t, poolOptions{nodeCount: 3}), project: t.TempDir()}
	n.nodes[2].flags = append(n.nodes[2].flags, "--label", "role=tester")
	n.nodes[2].moveToDisk(toolDiskSize)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	require.NoError(t, os.WriteFile(n.project+"/CMakeLists.txt", fmt.Appendf(nil, `cmake_minimum_required(VERSION 3.22)
project(p NONE)
enable_testing()
add_test(NAME unit COMMAND bash -c "read number </dev/tcp/127.0.0.1/%d && (%s)")
`, listener.Addr().(*net.TCPAddr).Port, script), 0o644))
	ctx := harness.NewContext(t)
	harness.RunCommand(t, exec.CommandContext(ctx, "cmake", "-GNinja", "-S", n.project, "-B", n.project+"/build")).RequireSuccess(t)
	n.client = exec.CommandContext(ctx, harness.GetBinary(), "test", "-C", "build", "--explain", "--label", "role=tester", "--config", n.getPath("operator.credentials"))
	n.client.Dir, n.client.Env = n.project, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir()}
	n.client.Stdout, n.client.Stderr = &n.output, &n.output
	require.NoError(t, n.client.Start())

	require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
	n.firstConnection, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = n.firstConnection.Close() })
	require.NoError(t, listener.SetDeadline(time.Time{}))
	n.requestCount.Store(1)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			requestNumber := n.requestCount.Add(1)
			n.replyMutex.Lock()
			_, _ = fmt.Fprintln(connection, requestNumber)
			n.replyMutex.Unlock()
			_ = connection.Close()
		}
	}()
	return n
}

// replyAndRequirePass answers the first request, and returns the output of the client, which must succeed.
func (n *networkTest) replyAndRequirePass() string {
	_, _ = fmt.Fprintln(n.firstConnection, 1) // The node may have killed the first run.
	require.NoError(n.t, n.client.Wait(), &n.output)
	return n.output.String()
}

func (n *networkTest) addLabelledNode() {
	n.addNode().startProcess("--label", "role=tester")
	n.waitUntilHealthy()
}

func TestFullDiskDoesNotRepeatATestThatUsedTheNetwork(t *testing.T) {
	n := startNetworkTest(t, "true")
	n.nodes[2].exhaustAndFreeDisk()
	require.Contains(t, n.replyAndRequirePass(), "unit: it ran on n2")
	require.EqualValues(t, 1, n.requestCount.Load())
}

func TestPassedNetworkTestThatOnlyPrintsNoSpaceRunsOnce(t *testing.T) {
	n := startNetworkTest(t, "echo No space left on device")
	require.Contains(t, n.replyAndRequirePass(), "unit: it ran on n2")
	require.EqualValues(t, 1, n.requestCount.Load())
}
