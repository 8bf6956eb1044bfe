# Controller replication

## Problem

The controllers keep nodes, builds and coordinator terms in Raft. Raft assumes that a disk never
forgets, but a controller may return with an empty disk or a restored backup, and the second looks
like any ordinary restart. Three demands conflict: such a controller must catch up before it votes or
answers; a restart of all controllers must need no operator; and a temporary cluster must start in
about 100 ms.

All figures are from one shared 32-core virtual machine on loopback, with TLS and real `fsync`, while
other work kept its load average between 35 and 230.

## Library

etcd's Raft, chosen by reading; hashicorp/raft was not built. The caller steps every message and
drives every tick, so a vote filter and stall-proof timeouts need no fork, and it has `ReadIndex` and
proposal forwarding. The price is our own storage (bbolt) and streams.

## Starting with a disk that may be old

`internal/control/consensus/recovery.go` states the protocol: at every start a member asks enough other voters
(witnesses) for their terms, has them jump to a much higher term (the fence), takes their highest log
position (the watermark), and votes only for a log that reaches it. I removed each part in turn and
ran the tests with empty and old disks:

| Variant | Result |
|---|---|
| Plain Raft | The member panics: `tocommit(54) is out of range [lastIndex(3)]`. The leader still believes in its old log. |
| Witnesses and watermark, no fence | The same panic. A leader's record of a follower is reset only by a new term. |
| Witnesses and fence, no watermark | **A committed command is silently lost**, in two tests; one is a plain restart of all members with one bad disk. |
| A bare majority as witnesses | The damaged member and a lagging one commit new entries without a committed command. |
| All parts | Passes. |

Options rejected on paper:

- *Vote only after catching up.* After a restart of all members there is no leader to catch up from, so
  those with shorter logs never vote. Voting for a log that reaches the watermark is as safe.
- *Rejoin under a new id, as a learner.* It needs a quorum without the member, which a restart of all
  members lacks, and a member cannot know that it should.
- *Fence at the witnesses' term plus one.* With five members, a candidate that is not a witness can hold
  a forgotten vote in a higher term. The gap of 1,000 terms is an argument from likelihood, not a proof;
  with three members all others are witnesses and it is not needed.

**The cost in availability.** With three controllers, one that restarts while another is down waits for
that one, although plain Raft would go on: it cannot be told from the fourth row above. It says so in
its log, its health check and every `UNAVAILABLE`. `--trust-disk` is that row as a switch, for a
controller that is gone for good. Five controllers tolerate one down during another's restart. A sole
controller has no witness; if a node has seen a newer view than it has, it logs an error.

**The cost in time.** Every start forces an election. A member in a term with no leader and no vote
therefore campaigns at once, with probability 1/2 for each 50 ms tick, instead of waiting for the
timeout. Three alternating runs of five, as median / maximum in ms:

| | Waiting for the timeout | Campaigning at once |
|---|---|---|
| Three members ready | 916 / 1220, 1032 / 1126, 1273 / 1424 | 64 / 70, 120 / 247, 65 / 173 |
| Longest write while a follower restarts | 995 / 1291, 886 / 1249, 939 / 1233 | 42 / 89, 78 / 96, 33 / 100 |

One member is ready in 6 ms (maximum 28). `go test ./internal/control/consensus -run '^$' -bench .` repeats these.

## Forwarded proposals

A forwarded proposal can be lost without notice, so it is repeated, and a delayed copy could then undo a
later update of the shard table. Each controller keeps one batch in flight, with a rising id that the
log checks. Without that check, the test with random partitions finds commands applied more than once. The
batch also merges bursts: 1,000 nodes that started at once, in one process with three controllers,
all listed each other after 3.7, 1.2 and 1.2 s, most of it presumably 6,000 TLS handshakes (not profiled).

On a follower a write takes 2.6 ms and a linearizable read 0.54 ms (medians of 500). Requests to a
running coordinator do neither, except those that would report an existing stop without asking a node:
a replaced coordinator could otherwise show a stop that has ended.

## Failover

The election timeout is 750 to 1,500 ms, counted in ticks. After a leader's crash, the next write took
967 ms (median of 15, maximum 1,316). Shorter values were not measured: the target is 5 s, and a slow
`fsync` delays heartbeats. The leader reassigns the builds of a controller that has not been ready for 2 s.

Seconds from the signal to the start of the next coordinator, with separate processes, 8 nodes and a
running build, 12 faults a row:

| Fault | Coordinator on the Raft leader | On a follower |
|---|---|---|
| `SIGKILL`, timeout only | 1.93 to 2.00 | 1.91 to 1.94 |
| `SIGKILL`, a refused connection counts as failure | 0.81 to 0.95 | 0.02 to 0.05 |
| `SIGSTOP` | 1.90 to 2.02 | 1.94 (one sample) |

My first version judged a controller by Raft alone. One that reached its peers but no node would have
kept its builds forever. It now hands them to a peer that reaches more than twice as many nodes.

## A stalled disk

Ten test suites on one disk had coordinator failovers without a fault. The loop that steps Raft also ran `fsync`, so a stall
stopped heartbeats, reads and statuses. After 2 s the controller counted as failed, and after 3 s it ended its own coordinators.

| Option | Result |
|---|---|
| Longer timeouts | Not built. It slows every real failover, and a longer stall has the same effect. |
| The library's asynchronous writes as documented | Not built. A member applies only what its own disk has, so a leader with a stalled disk would keep leading, never be ready, and reassign nothing. |
| The same, but memory counts as stable for applying, and only votes and acknowledgements wait for the disk | Built. A committed entry is on a quorum's disks, and the state machine is in memory. A witness reports its synced state. |

`strace -f -e inject=fdatasync:delay_enter=Ns` stalled controllers of a pool with one running build, while a client repeated `pause` and `resume`. Three runs a cell, all at once on one host:

| Stalled | Failovers before | After | Longest pause and resume before | After |
|---|---|---|---|---|
| The coordinator's disk, 8 s | 3 | 0 | 2.4 s | 0.3 s |
| The same, 25 s | 3 | 2 | 2.4 s | 3.2 s; 0.3 s without a failover |
| All disks, 8 s and 25 s | 3 and 3 | 0 and 0 | The whole stall | The whole stall |

A held pause is saved before it returns, which explains the last row. In the second row the coordinator was probably on a follower twice: the leader stops sending after 128 unacknowledged
messages, so such a follower falls behind and is replaced. That, and a bound of 1,024 waiting writes, limit the memory that a dead disk costs.

## Details beyond the manual

**Changes of controllers.** A removal is refused if it would leave no quorum, towards which a disk that lags by 5 s does not count. With nodes in three zones, so is any change of live controllers that creates or enlarges a majority in one zone.
If `c1` has failed for good, remove it first. Running nodes learn the new addresses by themselves. Before you remove
the last of the original controllers, update `--controllers` on all members, and `controllers` in the users' configurations. A running client reads its configuration again when it finds no controller, and uses only controllers of the pool that first answered it.
A controller that is revoked, or has the disk and `--controllers` of a pool of one, looks like such a pool until another member reaches it, so update that flag when the pool grows.
A client or new node with several addresses therefore needs the answers of two controllers; remove the others' addresses before you reduce a pool to one. With one address, only a client that has seen the larger pool refuses it.

**A damaged disk.** It catches up before it votes or answers, and keeps a damaged `raft.db` as `raft.db.damaged`, and one from before the pool had an identity as `raft.db.unidentified`.

**Health.** A controller has caught up once its own disk has all confirmed changes, for which it waits up to 2 s.

**A blocked controller.** A controller that is blocked for 10 s is unhealthy, and loses its builds to the others.
