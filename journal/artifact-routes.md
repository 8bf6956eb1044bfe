# Artifacts beside partitions and under overload

All figures come from one 32-core virtual machine that other work shared and loaded (load average 9 to 160). Nothing was run on real machines.

## Problem

A node that reached no other node, or could not be dialled, made every build hang. A controller whose partition had just healed
reported 8 of 330 synced artifacts as not found. On 600 one-core machines, four compile graphs made 14 healthy nodes miss their heartbeats.

## Tunnels

| Option | Verdict, by reasoning |
|---|---|
| Keep relaying calls through a third node | Deleted; it is in 575ed13. It cannot reach a node that nobody can dial, and needed its own code in each of four calls. |
| Declare the node impaired and regenerate its artifacts | Not enough. A command that is not deterministic would fail the build, and a thread whose labels fit only that node cannot move. |
| Content as frames through the routers | Rejected. Large artifacts would queue with messages. |
| A tunnel: both ends dial a controller, which copies bytes | Chosen. It needs only what a heartbeat needs, and sits below TLS, so no call knows of it. |

The node also reports its isolation, so that its threads move and the controllers do not carry its content for long. With real packet loss between one
of four nodes and the others, in either or both directions, a running build that exchanges artifacts ended 7.3 to 7.8 s after the cut, and 5.0 s
after dials to the node were blocked (`TestBuildsEndBesidePartialPartition`, one run).

gRPC redials a failed connection every second until it is idle. For a tunnel to a dead node, that would be a handshake a second with a controller from every caller, so such a connection is closed at its first failure.

## Proof of absence

The search asked dead nodes once, for 500 ms, and ended when two nodes had answered. After a partition the first two nodes return while the
verdicts on the holders are stale. A controller now asks dead nodes through the other controllers too, and while two silent nodes could hold both copies, any search
continues for 10 s after its last answer. The grace period used to count from the start of the search, so a long partition used it up.

A node could still report a loss while the holder was answering it. `TestCallReachesNodeThatOnlyOneControllerDeclaredDead` failed once in a full test run, and in 310 of 360 runs
as 120 copies with the race detector on two cores. Both causes took slowness for death:

| Cause | Failures | Change |
|---|---|---|
| A call to a dead node ended at most 1.5 s after it began, while its tunnel was still in its handshakes | 239 | If the verdict is in doubt, a pending tunnel gets 10 s. A real death costs no more than before, since a controller refuses a tunnel to a node without a session at once. It costs the 10 s only beside a silent controller. |
| The only record that the dead node had answered was its working tunnel, which one late response erased. The search then tried the direct route, once. | 71 | The answer itself is recorded, and for 10 s a search treats that incarnation as alive. |

With both changes, none of 360 runs failed. Twelve copies of other tests on two cores showed three more reactions to slowness:

| Reaction | Change | Failures in 36 runs, before; after |
|---|---|---|
| A search gave a producer that was wrongly declared dead 500 ms on the direct route, and then reported its only copy lost. | The search also tries the tunnels to the producer. After a failure it does not for a minute, so a real death costs each searching node one handshake with each controller. | 28; 0 |
| A reader left its parent in a distribution tree during their first handshake. | A first contact gets the 4 s that it had only after a referral. | 8; 0 |
| A sync whose two peers answered a ping late put a replica on a node with a full disk. | While three other nodes may confirm, an impaired one is asked only after 5 s. | 6; 0 |

A run of the whole package on 32 cores then showed a third cause for the first test, which waited its full 10 s: a node with a backlog of handshakes ignored the offer of a tunnel, on the guess that the caller's
direct connection was in that backlog. It now accepts such offers one at a time. That test failed in 1 of 3 such runs before, and in none of 9 after. The cost to an overloaded holder was not measured.

## Overload

Reading the code showed four reactions to slowness that added load: a call slower than 500 ms was repeated through two relays, a slow sync asked one more node every
500 ms, a read that was slow for 1 s dialled again and after 8 s asked all nodes, and concurrent reads dialled more streams the slower the source was.
Now one shared ping tells slow from silent, a queued reader is told that it waits, and streams and transfers have slots.

For priority, threads with a lower nice value were rejected without a trial: such a thread holds one of Go's processors and locks while the kernel starves it, and
delays every garbage collection. A semaphore around the work would have to be released around each socket call. A **turnstile** needs neither: goroutines pass a
channel one at a time and call `runtime.Gosched` inside, so only one of them is ever in the run queues.

The measurement: 64 nodes with `GOMAXPROCS=2`. One holds 2,048 artifacts (a quarter of 1 MB, the rest of 8 KB) and is limited to 2 ms of CPU in every 20 ms. 64 commands on
other nodes each take 32 as inputs, all at once and on cold connections, while `allstop pause` and `resume` alternate. The time of a pause includes the start of the client;
about 255 ms means that the stop waited its full 230 ms. The variants ran alternately, all before the routers replaced the mesh.

| | Before | Slots and pings, without `Gosched` | With the turnstile |
|---|---|---|---|
| Build, s | 32.0; failed after 57.5; 34.2 | 14.7; 14.1; 22.1 | 12.4; 14.0; 13.9 |
| Median pause, ms | 258; 25; 254 | 61; 26; 60 | 37; 50; 45 |
| Longest pause, ms | 266; 257; 263 | 263; 257; 336 | 76; 159; 150 |
| Verdicts of unreachable or dead on the holder | 0; 12; 0 | 0; 0; 0 | 0; 0; 0 |
| Holder's peak resident MB | 74; 83; 70 | 52; 52; 60 | 49; 50; 47 |
| Holder's peak descriptors | 431; 553; 397 | 372; 400; 551 | 535; 555; 541 |

The slots and pings remove the collapse, and the turnstile removes the tail of the stops. Slots and pings were not timed apart. The guess that the bounds would
lower the descriptors was wrong at this size: each of 48 readers may still open eight streams. The bound falls to four from 128 nodes on.

An idle transfer did not change beyond the noise, which was large. Milliseconds, alternately, with the package's benchmarks:

| | Before | After |
|---|---|---|
| Fetch of 4 KB | 1.45; 0.23; 0.29 | 0.26; 0.23; 0.34 |
| Fetch of 300 KB | 5.5; 1.4; 1.4 | 1.4; 1.2; 1.6 |
| Fetch of 300 MB | 1,254; 1,838; 816 | 1,072; 2,159; 875 |
| Sync of 4 KB | 5.2; 3.4; 4.7 | 3.7; 3.9; 3.7 |

**What remains.** A small read on a warm stream is one request and one response, but each new pair of reader and holder costs a TLS handshake, also for a
redirect. The root of a tree therefore still shakes hands with every reader; workspace files now divide that among their three replicas. Sending
small reads and redirects through the routers would remove those handshakes. Content in the kernel's send buffers is not bounded by the slots, which matters on a saturated link and cannot be seen on loopback.
