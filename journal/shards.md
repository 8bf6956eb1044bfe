# Shards: the unit of addressing and recovery

## Problem

The first design gave each node one event log, recovered each thread separately, and had the
coordinator place every spawn and keep its thread table in a log of its own. Working through it on
paper showed three costs:

1. `spawn_thread` must return a handle at once, so a handle cannot hold a location. Every first message
   from a node to a thread needs a lookup: up to 4,000 × 300 of them in a typical build, or a broadcast
   of every placement to 300 nodes (4.5 million entries a second at 15,000 spawns a second).
2. Threads that recover on different nodes split one node's link counters. Each must regenerate its
   released effects by replay and reconcile sequence numbers with every peer before it may be shown.
3. The coordinator's log is a second replicated structure with its own failover.

## Options

| Option | Verdict |
|---|---|
| Per-thread recovery, coordinator places each spawn | Not built, for the reasons above. No measurement. |
| One shard for each node | A dead node's threads may need two different nodes (`gpu` and `zone=a`), and no one node may have both labels. |
| One shard for each node and label selector | Chosen. Any matching node can take it whole. |

With shards, a handle is (id, shard) for good. The routing table has about 300 entries and lives in Raft.
Links and their counters belong to shards, so they survive a move unchanged, and recovery has no reconciliation.

**The log records effects too.** A send is logged with its payload at the sender, and again at the
receiver. That doubles the bytes for small messages, but the shard's state becomes a function of
its log alone: a recovered shard retransmits, accepts and reports before any Starlark has run, the log can be
compacted by a snapshot, and the state machine can be simulated without an interpreter. Replay only rebuilds stacks.

**Backups change by generation.** The first design had a four-step order for replacing a backup and
another procedure for recovery. Both are now one: a new generation gets a snapshot, Raft makes it the active
one, and only then does the owner release effects under it. The price is that a shard whose
backup died releases nothing for one snapshot transfer and one Raft write.

**The coordinator has no log.** Thread ids and placements are leased in growing batches (4, 32, 256,
2,048, 4,096), and the thread table is soft state.

## Detecting the end of a build

Counting spawned against ended threads is wrong when events arrive in any order: a grandchild's end, seen
before its spawn, cancels out a live parent. Sets of ids work until a failover loses them. Two waves of probes cost a round trip
to every node. We use vector counters: a passive shard reports what it has sent to each shard and what it has accepted in all, and
the build is quiescent when they balance. That also solves a case that a typical build
has: a compile thread fails, and `main` waits for its message for ever. A quiescent build with an uncollected
failure fails. One without a failure stays, says so in `ps`, and can be debugged.

## Placement

Round robin at the spawn cannot know which commands are long. For 30,000 steps with Chromium's
distribution (mean about 2.5 s, deviation about 3 s) on 300 nodes, the arithmetic gives about 1.35 times the ideal
for the unluckiest node. So a thread that waits for a CPU slot moves once, to a node that has a free one. Its address stays, and the old shard
forwards its envelopes behind it.

Wrong guesses here, both found by the shard simulation: that any thread can move (one that has sent or
printed can then have its messages or lines overtake each other), and that a fenced owner can trust acknowledgements
(those meant for its successor made it panic).

## A message may overtake its receiver's spawn

A handle can travel A → B → C faster than the spawn travels A → C. Placeholder threads would need their own
state in reports and snapshots. Instead the envelope blocks its link until the spawn has arrived, and shows as in flight. Blocking follows causal order, so it has no cycles.

## Build logs

Lines stay in the shard's replicated state until the coordinator has saved them as a synced artifact and
recorded that in Raft, every 10 s or 1 MiB. Putting the lines themselves in Raft would have made its snapshots as large as all retained logs.

## What is lost

A dead node's threads all land on one node, which then has twice its share until new spawns or moves even that out.

## Placement as it works today

Most spawns do not wait for the coordinator. A node asks it in advance for a **lease**: a batch of unused thread ids, each with the shard in which that thread will run.
The coordinator assigns those shards round robin over the nodes with the right labels, in proportion to their CPU slots, and begins with the idle and fast ones.
On each node, the first commands of threads start in the order of their spawns. A program should therefore spawn its longest work first.

A thread can move once, when it calls a command, unless it has exchanged messages or called `get_node`:

- It goes to the node that produced most of its inputs, if that saves 8 MiB of transfers and the node has a free slot.
- If it waits for a slot, it goes to a node that has a free one. The coordinator learns of those from its own build's commands, and from the heartbeats of all nodes. If none is in the build, the build grows.

Nodes divide their slots fairly between users on their own, because a large build's use of one node is a sample of its use of the pool.
