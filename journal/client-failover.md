# How a client leaves a silent coordinator

## Problem

`run`, `logs --follow` and a debug session hold a stream to the build's coordinator. A killed controller
resets that stream, and the client retries at once. A paused or partitioned one closes nothing. gRPC's
keepalive cannot be set below 10 s on a client, and the target for a coordinator failover is 5 s.

A cluster that is down must also be told from one that is electing a leader: both answer UNAVAILABLE, but
the first should be reported in seconds and the second ridden out.

## Options

Both options probe the chosen controller once a second while a call is in progress, with `GetBuild` for
build 0, and abandon it after 3 s without an answer.

1. **The timeout alone** (the commit "client: add the API client with controller failover").
2. **Also ask the others.** Once a probe is 250 ms overdue, look the coordinator up through the other
   controllers every 250 ms, and leave as soon as they name another one.

Measured: the longest gap between two lines of `logs --follow`, for a build that prints every 20 ms, when
its coordinator gets SIGSTOP. One shared host, 3 controllers, 4 nodes. In each of four failovers, three
clients of each kind ran at the same time, with random probe phases. The coordinator was also the Raft
leader each time.

| Failover | Option 1, s | Option 2, s |
|---|---|---|
| 1 | 3.29, 3.40, 3.53 | 2.31, 2.28, 2.13 |
| 2 | 3.84, 3.92, 3.16 | 2.13, 2.16, 2.00 |
| 3 | 3.21, 3.28, 3.61 | 2.23, 2.34, 2.19 |
| 4 | 3.98, 3.79, 3.75 | 2.11, 2.11, 2.26 |

## Choice

Option 2: the median gap falls from 3.6 s to 2.2 s, and no longer depends on the phase of the probe. It
sends nothing more while the coordinator answers.

A shorter timeout was not tried. It would abandon a coordinator that is only slow and repeat its requests,
whereas option 2 acts on the pool's own verdict.

The suspected worst case of option 1 did not occur in these runs: a client that gives up just before the
pool does would be sent back to the silent controller for another 4 s. `router_test.go` covers that order
on a fake clock.

To tell a dead cluster from an election, the client notes whether any controller has ever accepted a
connection. Until one has, it retries for 2 s; afterwards, for 30 s.
