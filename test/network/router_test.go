//go:build linux

package network_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestDedicatedRoutersCarryMessagesAndMayFail(t *testing.T) {
	const packetSeries = "allstop_mesh_packets_total"
	// With ten peers a node uses no shortcuts.
	pool := harness.StartPool(t, nil, append(make([][]string, 11), []string{"--router"}, []string{"--router"}))
	routers := pool.Nodes[11:]
	program := harness.WriteProgram(t, `
def echo(parent):
    for _ in range(100):
        send_message(parent, receive_message())
    return get_node().name
def main():
    threads = [spawn_thread(echo, get_current_thread()) for _ in range(26)]
    for round in range(100):
        for thread in threads:
            send_message(thread, round)
        if [receive_message() for _ in threads] != [round] * len(threads):
            fail("wrong replies in round", round)
    return [join_thread(thread) for thread in threads]
`)
	runBuild := func() string { return pool.Client.RunAllstop("run", program, "--json").RequireSuccess(t) }
	countPackets := func() float64 { return routers[0].ReadMetric(packetSeries) + routers[1].ReadMetric(packetSeries) }
	countBefore := countPackets()
	result := runBuild()
	require.Greater(t, countPackets()-countBefore, 500.0)
	require.Contains(t, pool.Client.RunAllstop("nodes").RequireSuccess(t), "alive, router")
	for _, router := range routers {
		require.NotContains(t, result, `"`+router.Name+`"`)
		router.KillProcess()
		runBuild()
	}
}
