# Keeping stops on time under any load

The machines and the caveats are those of [the message path](message-path.md). A row is one run, and times are p50 / p99 in milliseconds.
There were five separate queues in which a stop waited behind data. Each became visible only once the one before was gone.

## 1. Go's run queue on a node

At 50 times the Pool's message rate, which is about six times what a node can carry, 87 of 323 stops on 100 machines were incomplete. The bare barrier took 30 ms.
An execution trace of a late node (`allstop profile --kind trace`) showed why. The reader of the control link was runnable for 22 ms at the median before it ran, and up to 95 ms.
Go had two processors, which Starlark, the readers of messages and the collector kept busy, and its queue has no priorities. A freeze passes about six goroutines.

On 60 machines, with four-core controllers that lost up to 40% of their time to other tenants:

| Variant | Stop at normal load | Incomplete at 50 times | Pause p50 at 50 times |
|---|---|---|---|
| 2 processors | 53 / 170 | 75 of 249 | 178 |
| 4 processors, one packet handled at a time | 43 / 80 | 34 of 286 | 50 |
| The same with `GOGC=400` | 44 / 134 | 37 of 257 | 66 |
| 8 processors, one packet at a time, kernel time slices of 0.3 ms | 42 / 94 | 10 of 265 | 55 |
| 8 processors, one packet at a time | 42 / 95 | 4 of 277 | 48 |
| **8 processors** (70bf4bd) | 42 / 91 | 5 of 315 | 45 |

With a free processor a goroutine gets a thread at once, and the kernel prefers a thread that has slept. The reader's wait fell to 1 to 3 ms at p90. The semaphore, the time slices and the
larger heap gained nothing that shows, and were dropped. A separate process for control was not built: closing a gate needs the build's threads, which live in the agent.

The remaining misses at that load were stops at breakpoints, which first let concurrent hits coalesce. Each of the two phases had 75 ms, and 54 of 330 stops were incomplete; they now have 50 ms (4207540).

## 2. Messages in the controller's network interface

On 600 machines the routers filled the controllers' interfaces. They moved to machines of their own.

## 3. The controller's own packets

That left 24 of 443 stops incomplete. Each controller's interface had dropped 26,500 packets from a queue of 1,000, and a drop costs 200 ms. Counting the frames of one node showed who sent them:

- 44 KB of program and shard table for each build and node, 180 MB for each controller when 40 builds start together;
- one packet for the start and one for the end of every thread;
- up to four pings to each node whose report was late, which is a reaction to slowness that adds load.

| Change, in order | Incomplete | Stop | Pause | Attach p50 / max |
|---|---|---|---|---|
| Dedicated routers; frames over 1 KB compressed, which leaves 16 of the 44 KB (d7bc21d) | 24 of 443 | 97 / miss | 102 / 1,282 | 1,907 / 4,282 |
| Token buckets for control and bulk packets; progress at most every 250 ms; no pings while over 24 nodes are late (82b0ba9) | 0 of 490 | 115 / 286 | 132 / 321 | 1,233 / 2,482 |
| Bulk charged by size; control at 6,500 packets a second instead of 8,000; frames replace heartbeats; a pause gets a summary, and its snapshot once (10a7ebd) | 0 of 551 | 99 / 202 | 88 / 184 | 415 / 1,216 |

After the second row the interface dropped nothing. The changes within a row were not timed apart, because 600 machines cost 11 core-hours a minute.
Charging bulk by size had a cost: while 40 builds started at once, a request for variables waited behind their programs, for up to 1.6 s. Queries, leases and hit counts now skip that budget (3327cec); the gain was not measured on real machines.

What is left is the limit of the design on these machines. A stop, a resume and an edit each cost 300 packets out and 300 in, and TCP adds acknowledgements. At 22 stops a second, each of three
controllers is at about two thirds of its packet rate. Five controllers would be the next step.

## 4. Artifact traffic on a node

With the mixed traffic, 46 of 644 stops were still incomplete, on 16 nodes. The busiest had 380 to 415 descriptors. The holder of a popular artifact shook hands with every reader, only to
redirect it, and a link step dialled 300 holders at once. Traces showed the agent's control goroutines on time, so the delay was below it, in the kernel and the tunnel.
The turnstile that had ranked transfers last relied on `runtime.Gosched`, which the spare processors had made a no-op.

Readers now ask for their parent through the routers, and the turnstile pauses when a sleep of 1 ms ends late (bfcfb9f). On 200 machines with about the same load on each, 1 of 452 stops was incomplete, in a run in which the barrier had a round of 259 ms.
The two changes were not timed apart. A fixed limit on bandwidth was rejected, since it would be wrong for any other network. The cost is that large transfers are slower on a saturated one-core machine.

## 5. Threads of stopping builds

A thread that is woken during coalescing needs a permit for its time slice. At first such threads skipped the queue of permits altogether, so that a stop would not wait for other builds. With 20 builds that stop every second,
several then ran Starlark at once, and used up the spare processors of section 1.

Six nodes were each pinned to one core of a shared host, under `bench pool --builds 20 --traffic messages --load 50 --stacks 1 --stop-interval 1s`, for 25 to 30 s a run:

| Variant | Incomplete stops |
|---|---|
| Skipping the queue | 30 of 542, 13 of 573, 19 of 467 |
| The same with `GOGC=off` | 17 of 586 |
| The same, and a permit is taken back from a long call only after 200 ms | 7 of 467 |
| The same, with one packet handled at a time | 32 of 386 |
| The same, with a reader of the control link that never waits for a build's lock | 16 of 477 |
| Stopping builds go first in the queue | 1 of 467 |
| That, with the reader that never waits | 3 of 508 |
| That, with 4 processors | 0, 1, 15 and 3 of about 500 |
| That, with the 200 ms and `GOGC=off` | 0 of 499 |
| **That, and a stopping build passes its permit to its own next thread** (17612eb) | 4 of 477, 6 of 470, 1 of 496, 3 of 506 |

So the rate fell from about 4% to 0.7%. Single runs cannot rank the variants with priority. Kernel time slices of 0.3 ms again gained nothing, and neither did writing a packet in the goroutine that filled it.
Traces attribute the rest to the collector: its idle workers fill all eight processors, and a mark phase lasts 320 to 520 ms on one core. Go has no setting for those workers.
At `--load 2`, none of 946 stops was incomplete, with a p99 of 41 ms. With compile traffic at `--load 30` it was none of 563, and 42 ms.

## The Pool after these changes

600 one-core machines, three 8-core controllers, eight 4-core routers and one client, with `bench pool`. Each row is one run. The bare barrier, at the same time, had a p50 of 40 to 50 ms, and its slowest rounds took 157 to 195 ms.
Every build of the first five rows had the right result.

| Commit | Traffic | Incomplete stops | p50 / p99, ms | Slowest attach, ms |
|---|---|---|---|---|
| 32df8aa | Messages, 50 s, on a pool that had run builds before | 0 of 1,181 | 92 / 181 | 633 |
| 32df8aa | Mixed, 52 s, cold | 14 of 1,220, all in the first 10 s | 94 / miss | 928 |
| ae88cfc | Mixed, 48 s, cold; one machine died by itself | 4 of 1,121 | 92 / 191 | 1,223 |
| ae88cfc | Messages at twice the load, 20 s | 0 of 424 | 100 / 234 | 755 |
| ae88cfc | Messages, 44 s; a machine destroyed and a controller killed | 70 of 1,012: 53 by that machine, 12 by one other | 99 / miss; 271 if every stop counts by its time | 782 |
| 575ed13 | Messages, 20 s | 15 of 331 | 170 / miss | 4,800 |

32df8aa paces packets only while builds compete for them. ae88cfc lets the readers of small outputs find their parents through the routers too, which was aimed at the misses of the cold start.
The run of 575ed13 was much milder than the collapse in [overload](overload.md); it was also much shorter. The machine time ran out before three alternating runs, so none of these differences is more than one pair.

On one host, 20 attaches from a client with two cores took 1.1 s each, nearly all of it for starting 20 processes at once. The slowest attach of a cold start may have that cause too. Several client machines would settle it.

At 846e7f6 only 50 machines were left to use. From a cold start with mixed traffic, none of 904 stops was incomplete. When a machine was destroyed, 22 stops lacked it, and two other machines were unconfirmed 4 and 2 times,
as one had been 12 times on 600. They may have been recovering its shards; I did not establish that.

### A run without a result

The 1,000 storms on Fleet, with a snapshot fetched at each stop, became slower as they went: 214, 336, 385 and 555 s for each 500 epochs. The machine time ended just before the result, so there is no figure.
The cause was a defect. A shard's tick was a timer of 100 ms, and one that fired during a stop was dropped and started again at the resume. A build that ran for less than 100 ms between longer stops never acknowledged an envelope,
and its reports grew to about a million headers, or 135 MB at the coordinator. A tick that finds its shards closed now runs when they open (f3de8f2). I should have rehearsed the full length on one host first.
At 846e7f6, on 24 cores of one host, the same run takes 78, 69, 62 and 61 s for each 500 epochs, and has the right result.

## Lagging nodes

A node measures how late its own timer fires. That detects a quota, swapping or another tenant, and does not count a build's own Starlark. A lagging node loses its shards, unless more than one in eight lags:
moving work in an overloaded pool would only add to it. This is tested with an agent that runs a tenth of the time, and its gain on real machines was not measured.

## The rules as they are today

Heartbeats and stops must be on time however busy the builds are.

- They have their own connection between each node and each controller.
- An agent gives Go more processors than the machine has CPUs. Control work therefore gets a thread at once, and the kernel runs it ahead of busy threads. Commands have a lower priority than the agent.
- Artifact transfers and TLS handshakes pause whenever a short sleep ends late, which shows that the CPUs are saturated.
- A controller paces its packets, so that simultaneous stops do not overflow the queue of its network interface. Stops have a budget of their own, and programs and shard tables a smaller one. Nodes send their progress at most four times a second.
