package testnet_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/testnet"
)

const (
	// silenceDuration is how long a test waits for data that must not arrive.
	silenceDuration = 100 * time.Millisecond
	deliveryTimeout = time.Minute
)

func startNetwork(t *testing.T, names ...string) (*testnet.Network, []*testnet.Host) {
	t.Parallel()
	network := testnet.New()
	t.Cleanup(network.Close)
	var hosts []*testnet.Host
	for _, name := range names {
		host, err := network.AddHost(name)
		require.NoError(t, err)
		hosts = append(hosts, host)
	}
	return network, hosts
}

func connectHosts(t *testing.T, dialer, server *testnet.Host, port int) (dialled, accepted net.Conn) {
	listener, err := server.Listen(port)
	require.NoError(t, err)
	defer listener.Close()
	dialled, err = dialer.Dial(net.JoinHostPort(server.Address, strconv.Itoa(port)))
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		dialled.Close()
		accepted.Close()
	})
	return dialled, accepted
}

// measureTransfer requires that size random bytes arrive intact.
func measureTransfer(t *testing.T, sender, receiver net.Conn, size int) time.Duration {
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	start := time.Now()
	go func() { _, _ = sender.Write(sent) }()
	require.NoError(t, receiver.SetReadDeadline(start.Add(deliveryTimeout)))
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	return time.Since(start)
}

func requireByteDropped(t *testing.T, sender, receiver net.Conn) {
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(silenceDuration)))
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestCutIsSilentAndRetransmissionFollowsHealing(t *testing.T) {
	network, hosts := startNetwork(t, "node-0", "node-1", "node-2")
	first, second := connectHosts(t, hosts[0], hosts[1], 1024)
	sender, receiver := connectHosts(t, hosts[0], hosts[2], 1024)
	network.CutTraffic("node-0", "node-* !node-2")
	requireByteDropped(t, first, second)
	requireByteDropped(t, second, first)
	t.Logf("8 MiB without faults took %v", measureTransfer(t, sender, receiver, 8<<20))
	network.HealFaults()
	require.NoError(t, second.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	_, err := second.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestOneWayCutLeavesTheOtherDirection(t *testing.T) {
	network, hosts := startNetwork(t, "a", "b")
	first, second := connectHosts(t, hosts[0], hosts[1], 1024)
	network.CutOneWay("a", "b")
	measureTransfer(t, second, first, 1)
	requireByteDropped(t, first, second)
}

func TestBlockedListenerCanStillDial(t *testing.T) {
	network, hosts := startNetwork(t, "a", "b")
	first, second := connectHosts(t, hosts[0], hosts[1], 1024)
	network.BlockDials("*", "b")
	requireByteDropped(t, first, second)
	dialled, accepted := connectHosts(t, hosts[1], hosts[0], 1024)
	measureTransfer(t, accepted, dialled, 1<<20)
}

func TestLossDropsItsShareOfPackets(t *testing.T) {
	network, hosts := startNetwork(t, "a", "b")
	sender, receiver := connectHosts(t, hosts[0], hosts[1], 1024)
	network.SetConditions("a", "b", testnet.Conditions{LossPercent: 2})
	const segmentSize, segmentCount = 1448, 2000
	measureTransfer(t, sender, receiver, segmentSize*segmentCount)
	// The expected 40 data packets are joined by at most as many acknowledgements.
	require.InDelta(t, 65, network.GetDropCount(), 50)
}

func TestRoundTripAndBandwidthAreLimited(t *testing.T) {
	network, hosts := startNetwork(t, "a", "b")
	first, second := connectHosts(t, hosts[0], hosts[1], 1024)
	network.SetConditions("a", "b", testnet.Conditions{RoundTrip: 80 * time.Millisecond, Jitter: 20 * time.Millisecond})
	require.Greater(t, measureTransfer(t, first, second, 1)+measureTransfer(t, second, first, 1), 80*time.Millisecond)
	network.SetConditions("a", "b", testnet.Conditions{BitsPerSecond: 8_000_000})
	require.Greater(t, measureTransfer(t, first, second, 500_000), 500*time.Millisecond)
}

func TestCommandKeepsItsUserAndCreatesNamespaces(t *testing.T) {
	_, hosts := startNetwork(t, "a")
	script := `echo $$ $(id -u) $(grep -c wire0 /proc/net/dev); unshare --user --map-root-user --mount --pid --fork --mount-proc sh -c 'echo $$'`
	command := hosts[0].WrapCommand(exec.Command("sh", "-c", script))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, []string{strconv.Itoa(command.Process.Pid), strconv.Itoa(os.Geteuid()), "1", "1"}, strings.Fields(string(output)))
}

func TestSelectorWithoutMatchPanics(t *testing.T) {
	network, _ := startNetwork(t, "a")
	require.PanicsWithValue(t, `testnet: pattern "b" of selector "a b" matches no host`, func() { network.CutTraffic("a", "a b") })
}
