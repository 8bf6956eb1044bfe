# Network faults on real packets

## Problem

A trial of the release found eight faults under partial network failures, and the fault suite had found none of them. It could only
kill and pause processes, and its one run with partitions needed 13 machines. The tests' TCP proxy (`internal/net/proxytest`) discards
bytes of a connection, which no network does. It cannot lose a packet, and it tells who dialled only by searching `/proc`.

## Options

| Option | Verdict |
|---|---|
| A better TCP proxy | It acknowledges what it receives, so the sender's kernel never retransmits or backs off. |
| netem and nftables | The test machine's kernel has no netem, and `nft` would have to be installed. |
| One namespace around `cluster up` | All members have the address 127.0.0.1, so a packet does not name its sender. |
| A namespace for each member, with TUN devices | `/dev/net/tun` has mode 0600 on the test machine, so only root could run the tests. |
| A namespace for each member, with a veth pair and a packet socket | **Chosen.** It needs only a user namespace, and `nsenter`. |

Only the last was built. The test process forwards each frame, so a fault is a function call that takes effect at once. A Go process cannot
enter a user namespace, so a small process owns each namespace and passes sockets back. The interfaces send one TCP segment in each
frame, because a loss rate would otherwise apply to bursts of up to 64 KiB. One transfer of 8 MiB took 0.19 s.

## Checks

The workload's commands are deterministic, so a result that was shown and then computed again looked the same. With `--network`, samplers
collect random results. They print only every third, so that a barrier before log lines cannot hide a missing one before variables.

A fault of a few seconds hides a hang, because the build goes on after it. A third of the faults therefore last until builds have ended.
The first draw took lengths from one deck for all kinds, and in 36 faults no partial cut was a lasting one. Each kind now has its own deck.

## Runs

All ran on one shared 32-core machine, at load averages of up to 105, with
`--network all --seed 1 --faults 36 --faults-per-cluster 3 --nodes 5`.

| Product | Result |
|---|---|
| The release, 575ed13 | 3 of 4,537 checks of shown variables failed, on two clusters. Nothing else, in 719 stops of 80 builds. |
| 8756cc0, with routers | One violation of "a stopped thread publishes no artifact" (below). |

On the release, builds ended beside each of the 11 lasting faults, so one such fault for each kind is too few to find its hangs. `test/network`
tries 20 partitions by name instead. The release fails 9: a node without nodes (3), a node that cannot be dialled, and a controller without nodes (5).

With 2% loss, the release had 3 partial stops of 100 on four nodes, and 0, 6 and 6 of 120 on eight. A test that allows 2 of 120, for
the sake of loaded machines, therefore misses that defect in some runs.

On 62208b4 the four partitions of a node pass: the running build, which needs about 3 s alone, ends 6.4 to 8.6 s after the cut. `run` still hangs
while a controller reaches no node, and stops under loss are still partial. Those tests join the suite with their fixes.

**An old copy's outputs.** In the violation on 8756cc0, a node was cut off from one controller for 4 s. Its task was `unreachable` in two stops and
went on to sync the outputs of steps 3 to 7 to other nodes. The task was then recovered at step 5 and retried from step 3, and the suite could download the
output of step 7. No stopped thread ran. The check assumes that no earlier attempt is four steps ahead, which a node that keeps its peers can break. The check is unchanged,
so it can recur with the kinds that cut a node off from controllers.

## Details beyond the manual

**A broken link to the coordinator.** A node that cannot reach a build's coordinator counts as dead for that build. If two of its nodes cannot reach it, or all nodes with some label cannot, the build moves to another controller.
