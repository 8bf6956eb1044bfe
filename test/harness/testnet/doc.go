// Package testnet is a network of hosts on one Linux machine, whose packets a test can drop, delay and limit.
//
// Each host is a network namespace with one IPv4 address and no route to the outside. The calling process
// forwards every packet between hosts, with an MTU of 1500 bytes, so retransmissions, congestion control and
// timeouts are the kernel's own. It needs nsenter from util-linux, and either root or user namespaces. Programs
// on a host keep the caller's user, files and process ids, and can create namespaces of their own.
//
//	network := testnet.New()
//	defer network.Close()
//	host, err := network.AddHost("node-0")
//	command := host.WrapCommand(exec.Command("server", "--listen", host.Address+":17400"))
//
//	network.CutTraffic("node-0", "node-*")                   // both directions
//	network.CutOneWay("controller-1", "* !client")           // it still receives
//	network.BlockDials("*", "node-2")                        // its own connections still work
//	network.SetConditions("*", "*", testnet.Conditions{LossPercent: 2, RoundTrip: 50 * time.Millisecond})
//	network.HealFaults()
//
// A selector is a list of host name patterns in the syntax of path.Match, separated by spaces. A pattern
// that starts with "!" removes its matches from those before it. A selector means the hosts that exist at
// the call, and a pattern that matches none of them is a bug in the test and panics.
//
// Faults add up until HealFaults. They are silent: the sender gets no reset and no ICMP error. A host's
// traffic to itself is never affected.
package testnet
