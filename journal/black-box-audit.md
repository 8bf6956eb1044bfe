# Black-box audit

## Problem

All earlier tests were written with the implementation in view. `test/audit` was written from the documents alone, and
run once before any product code was read.

## Findings

No lost or repeated message, inconsistent cut, falsely stopped thread or wrong artifact was found. These were:

| Finding | Cause | Change |
|---|---|---|
| A controller with a corrupt `raft.db` crashed at its start | bbolt panics on damaged pages. It also has no checksums for values, so a flipped byte could have given one controller another state. | A CRC on each value. A damaged file is set aside and the controller catches up. |
| A node with one flipped byte in `format_version` did not start | Damage was taken for another version | Only a number is a version. |
| The log of a held stop changed its order at a failover | The successor collects unsaved lines again | `logs` of a stopped build first saves them. Saving at every stop would add a Raft write to each. |
| 200 threads woken by 200 messages hit in two to five epochs | See below | `node/broadcast.go` |
| A thread with unknown labels failed without a stop | Only the interpreter trapped | The node traps. |
| `spawn_thread(function = f)` was refused; a missing program failed the thread despite `check = False` | | Accepted; exit codes 126 and 127 |

### A damaged Raft log

The first attempt verified the file read-only, then opened it for writing under `recover`. Its test of 200 damaged files crashed:
bbolt walks the pages on a goroutine of its own, which goes on after the recovered panic. The controller now writes
what it has verified to a new file at each start.

### Storms after a broadcast

The sender's node wakes its own receivers at once, while the other messages wait for the event log's commit. The first hit then
closed that node's gate after 2 ms, with most messages unreleased: a typical split was 16 and 184.

| Window | Storms in one epoch (12 nodes on 2 cores) |
|---|---|
| 2 ms | 0 of 20 |
| Up to 50 ms after the hit of a thread that a peer has just woken | 30 of 30; 20 of 20 with 24 nodes |

A node leaves the longer window as soon as no thread with the same entry function waits for a peer and it has nothing to release. Storms
after a sleep keep the 2 ms. The cost falls on a breakpoint right after `receive_message` or a join, when sibling threads wait for a message that
does not come: that stop takes up to 50 ms longer. A longer window for all stops, and a second round in the epoch protocol,
were not built: the first slows every stop, and the second changes a model-checked protocol.
