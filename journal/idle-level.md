# What a member keeps after its load

## Problem

When the load ends, connections and memory should return to their idle level. Nobody had measured that.

## Method

Twelve nodes, three controllers and a router ran on one host, with `GOMAXPROCS=8`. `bench pool --builds 10 --duration 20s --compilers-per-node 0.1` ran three times, each followed by six idle minutes.
The figures are means over the members of a role, and memory is resident anonymous memory.

| | Node: sockets | Goroutines | MB | Controller: sockets | Goroutines | MB |
|---|---|---|---|---|---|---|
| Before any build | 16 | 52 | 7 | 51 | 72 | 9 |
| Under load | 51–77 | 386–392 | 49–64 | 83–88 | 234–269 | 24–30 |
| After two minutes | 16 | 58–66 | 35–45 | 51 | 84–103 | 25–29 |
| After six, in each round | 16 | 52 | 26, 28, 31 | 51 | 78 | 23, 27, 28 |

## Connections

Sockets always returned. Goroutines did not: in an earlier run with eight nodes, a node went from 40 to 52 and stayed there, and a controller from 60 to 90. gRPC closes the socket of an idle connection,
but keeps three goroutines for it, and the dialer kept a connection to every node that it had ever called. On 600 nodes that could be 1,800 goroutines in each member.

The dialer now closes a connection to a node that has no socket and that nobody has asked for in two minutes. Closing it as soon as gRPC calls it idle was simpler, but a broken connection is idle too,
and its callers would then see a cancellation instead of an outage. Connections to controllers stay, since they are few; they are the controller's six further goroutines.

## Memory: missed

A node keeps about 20 MB more than at its start. A heap profile of an idle node, which had also served a Ninja build, showed no state of builds. It had 13 MB of Zstandard encoders, which are allocated at their first use,
beside 9 MB of stack spans and 12 MB of the runtime's own tables. Each of these is bounded. The level rose by 2 to 3 MB in each further round, so three rounds do not prove that it is flat.

Encoders in a `sync.Pool` would be freed, but their fixed number is also what bounds their memory under load. That was not built.
