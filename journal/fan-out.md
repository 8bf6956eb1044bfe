# Fan-out of a stop: flat or tree

## Problem

On 300 one-core machines a flat stop takes p50 58 ms, of which the nodes need 3 ms. About 40 ms is the
coordinator's machine passing some 1,200 packets (150 stop requests, 300 directives, 300 reports and
TCP acknowledgements) through a virtual network interface, at about 35 µs each.

## Options

| Option | Packets at the busiest machine | Verdict |
|---|---|---|
| Flat (`--fan-out flat`) | About 1,200 | Built |
| Tree through nodes | Few | Not built into the product. In a bare barrier on loaded one-core machines it was slower than flat: p50 53 against 49 to 50 ms, p99 114 to 149 against 88 to 104 ms |
| Tree through the other controllers (`--fan-out tree`) | By calculation a third with three controllers, plus the batches | Built |

Controllers have spare cores, and each already has a session with every node. So the tree adds only one
link for each ordered pair of controllers.

## Design

The code is in `internal/fanout` and `internal/node/relay.go`. The epoch state machines do not know the path.

- **Shares.** A broadcast to at least `--tree-min-nodes` nodes is divided equally between the ready
  controllers. The coordinator keeps a share, since the limit is each machine's interface, and in a storm
  that share delivers a stop request without an extra hop. A node keeps its relay, so a stop follows the
  preceding resume through the same two FIFO links and cannot overtake it.
- **Answers.** Reports and stop requests return on the path of the node's last directive. A relay sends an
  answer at once if its link is idle, and otherwise one batch each millisecond. It does not deduplicate
  stop requests: batching already saves their packets, and the one request kept could be one that the
  coordinator ignores. So a relay has no state of any build.
- **Order.** Directives with breakpoints, steps or probes go directly, and so does the first of a session.
  A relayed directive names the last direct one, and the node holds it until it has applied that one in the
  same term. A restarted node has applied none, so it ignores what was meant for its predecessor. The
  coordinator admits only relayed answers to a node's latest directive: an older report could otherwise
  displace a newer one that waits for its log lines.
- **A lost stop or resume.** After 70 ms without an answer the coordinator repeats the directive directly.
  A stop is answered by its report. A resume is answered by a small frame from the node, batched by the
  relay; an acknowledgement from the relay alone would miss a broken link between relay and node. The
  repetition does not restart the node's 170 ms report timeout, or a partial report would miss the 230 ms deadline.
- **A lost stop request.** The coordinator cannot notice this, so the node repeats it directly after 40 ms.
- **Bypass.** A node that missed the timeout gets direct directives for 10 s. This one rule covers a paused
  relay, a single broken link and a slow node. Only a resume ends the bypass, so a relay that is still faulty
  delays no stop. A controller that is not ready, or whose link has closed, is not used at all.

The cost of a relay's failure is thus at most 110 ms, once for each build. The timeouts, the batch interval and
the default of 100 nodes are estimates from the packet cost above; no other values were tried.

## Measurements on one host

Loopback has no packet cost to save, so these runs show only what the tree costs. 30 nodes and 3 controllers
were pinned to 4 cores of a 32-core machine that other work overloaded (load average 100 to 290). Runs alternated.

```
allstop cluster up --directory DIR --nodes 30 --slots 2 --fan-out flat|tree --tree-min-nodes 2
go run ./bench storms --config DIR/client.json --threads 400 --rate 1000 --storms 200 --storm-threads 20 \
    --storm-interval-ms 30 --compilers 0 --warmup-ms 1000 --steps 5 --listings 1
```

| Run | Hit to stopped, p50 / p99 ms: flat | tree | Split storms of 200: flat | tree |
|---|---|---|---|---|
| 1 | 6.4 / 13.5 | 7.7 / 12.9 | 0 | 2 |
| 2 | 6.8 / 12.6 | 8.4 / 15.6 | 2 | 0 |
| 3 | 8.2 / 16.0 | 33.0 / 75.1 | 5 | 12 |
| 4 | 14.2 / 36.2 | 17.2 / 35.4 | 11 | 15 |
| 5 | 13.6 / 28.7 | 12.8 / 24.7 | 6 | 11 |

In the two quietest runs the tree costs about 1.5 ms. During its third run the load average rose by half, 13
confirmation timeouts expired, and only 22 storms gave a sample; the other four runs had no timeout. The tree
split more storms (40 against 24 of 1,000). Longer paths spread the resumes further apart, which could explain
that, but this host is too noisy to show it. Every run had the right result and no incomplete stop.

| Fault of one relay, in mid-run | Timeouts | Slowest hit to stopped | Slowest continue to stopped | Incomplete stops | Split storms |
|---|---|---|---|---|---|
| `SIGSTOP` | 1, for 10 nodes | 37 ms | 90 ms | 0 of 412 | 29 |
| `SIGKILL` | 1, for 10 nodes | 80 ms | 58 ms | 0 of 415 | 39 |

These two ran at the highest load, and have no flat run beside them.

One run of `test/faults` with the tree forced on (seed 1, 14 faults) had one violation: a `pause` took 7.8 s
against a limit of 5 s. Its request reached the controller 6.2 s after the command started, when the build was
already stopped, and a node listing took 9.4 s at the same time. That points to a stall of the host, not to a relay.

A wrong guess: the first test of a lost stop request failed one relay of two, and still passed with the node's
repetition removed, so the request had never been lost. The test now gives each of four
nodes its own relay and fails each pair in turn. It hangs without the repetition.

## Measurements on real machines

300 one-core machines with two commands each and three 8-core controllers, at b218a56, `bench storms --storms 100 --compilers 600`.
One run of each row, in this order, so they do not alternate, and the first also paid for the machines' first contacts.

| Run | Median report, p50 ms | Last report, p50 | Hit to stopped, p50 / p99 | Continue to stopped, p50 / p99 |
|---|---|---|---|---|
| Flat, signal freezer | 16.8 | 42.0 | 50.8 / 252 | 49.6 / 260 |
| Tree, signal freezer | 13.4 | 36.4 | 51.6 / 123 | 46.6 / 77 |
| Tree, cgroup freezer | 14.0 | 41.0 | 51.8 / 128 | 46.5 / 102 |

The tree brings the median report forward by 3 ms, and the stop not at all, because a stop waits for the slowest of 300
machines (stop-latency.md). Its premise had also weakened: once heartbeats no longer came in bursts, the flat median report was 17 ms, not 25.
Flat stays the default, since it has one failure mode fewer. The tree is for pools where the coordinator's interface is the limit.

At 1,000 nodes there is a comparison on one 32-core host only (2260a8d, 40,000 threads, 100 storms, alternating). Hit to stopped, p50 / p99 ms:
flat 103 / 828 and 123 / 2,187, and one run that timed out on a contended host; tree 131 / 7,089, 117 / 4,395 and 100 / 496. The host was saturated, with messages
2 to 6 s late, so this shows no difference. The runs on real machines gave no figure ([grid](grid.md)).

## Removed

The tree never beat the flat broadcast, and it was one of five ways to reach a member through another. Commit 575ed13 is the last that has it.
