//go:build linux

package harness

import (
	"strconv"
	"testing"
)

// BackgroundProgram sends each of node_count nodes a message every 10 ms. Its threads have too many peers to use shortcuts.
const BackgroundProgram = `
def exchange(index):
    peers = None
    while not peers:
        peers = receive_message()
    for round in range(1 << 30):
        send_message(peers[(index + round) % len(peers)], None)
        sleep_ms(10)
        receive_message(timeout_ms = 0)
def main():
    threads = [spawn_thread(exchange, index) for index in range(get_param("node_count", 0))]
    [send_message(thread, threads) for thread in threads]
`

// ListCongestedFlags returns controller flags with which a router writes to each of its nodes about every
// 32 ms, if a pool of nodeCount nodes is busy.
func ListCongestedFlags(nodeCount int) []string {
	const routerCount, packetsPerNode = 3, 31
	return []string{"--packet-budget", strconv.Itoa(packetsPerNode * nodeCount / routerCount)}
}

// StartCongestedPool returns a healthy pool whose routers have the flags of ListCongestedFlags.
func StartCongestedPool(t testing.TB, nodeCount int) *Pool {
	return StartPool(t, ListCongestedFlags(nodeCount), make([][]string, nodeCount))
}

// CountDelayedPackets returns the packets that the controllers have held back for their budgets.
func (p *Pool) CountDelayedPackets() float64 {
	return sumMetric(p.Controllers, "allstop_router_delayed_packets_total")
}

// ExhaustPacketBudgets starts a build that keeps the routers at their budgets until the test ends. Without it, a
// router saves up a second of its budget, and so delays no packet of a workload that sends in bursts.
func (p *Pool) ExhaustPacketBudgets() {
	p.Client.SubmitProgram(BackgroundProgram, "node_count="+strconv.Itoa(len(p.Nodes)))
	WaitUntil(p.t, "the routers have delayed 20 packets for each node", func() bool { return p.CountDelayedPackets() >= float64(20*len(p.Nodes)) })
}
