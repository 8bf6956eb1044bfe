# The log across a failover

## Problem

A coordinator serves log lines at once, and saves them every 10 s or 1 MiB. Until then the shards keep them, and send them again to
a successor. The successor answered `logs` before they had, so the log shrank for a moment. The test for that showed a worse
case: a build that was killed in that moment ended without those lines, and lost them for good.

## Options

The first was rejected on paper.

| Option | Cost |
|---|---|
| Save before serving | An artifact and a Raft write for each poll of `logs`, and one more segment in the build's record. A follower would wait for a disk at every line, or stay unprotected. |
| The successor waits until each shard of the earlier terms has sent its state (built) | Nothing without a failover. Lines of different threads can still change places. |

The wait ends 10 s after the start of the term, which covers a node's verdict and recovery. `logs` then prints what exists and fails,
because a log that is silently shorter is a wrong answer, and one that blocks is useless while a build waits for a node.
A build that is ending waits 2 s at most, as it recovers no more shards.

## What remains

- If a stop is published before a node has resent its lines to the successor, those that the saved debug state does not count as
  published are held until the resume. One slow machine was enough for that, because a report can overtake a state that waits for its commit. A stop now waits
  up to 3 s for the state of live nodes, which leaves the case of a node that fails together with the coordinator.
- The loss of the whole pool still loses the unsaved lines.
