# A command returns once its outputs have a backup

**Rule.** Only a retry or `restart` takes a thread back past anything that another thread, the log or a debugger has seen. One crash loses no output of a command.

## Problem

An output had one copy. A thread that found it lost went back to the command (a rewind), and returned to where it had been if it then diverged (an undo).
Both had to recognize "the call that found the loss" in a run that could differ, and every test for that had a counterexample: [threads-25](bugs/threads-25.md), [-32](bugs/threads-32.md), [-37](bugs/threads-37.md) and [-38](bugs/threads-38.md).
Other paths missed the loss: the output of a cache hit on another node, and a checkpoint after a send of another output.

## Options

| Option | Result |
|---|---|
| Hold back the shard's commits until the copy exists | Not built. One large output would delay the messages and lines of every thread of the shard. |
| Copy at the thread's next call, hit or inspection, and cut the history in a recovery before that | Not built. A thread that returns its output at once would pay nothing. But it keeps one kind of rewind, makes a debugger's query wait for a transfer, and still loses a returned output that is not reproducible. It is the design to try if the costs below matter. |
| `SyncUntilBuildEnd` for each output | Not built. It adds three copies with `fsync`, on nodes that the digest selects. |
| **One unsynced copy before the result is logged** | Chosen. Nothing has seen the result until then, so a recovery just runs the command, and no rewind is left. |

The copy uses the code of a sync, with its choice of nodes, batches and hedging. The command has released its CPU slot by then. Each holder restores the other copy when the pool changes.
If the only copy is lost before its backup, as for a cache hit on a node that has just died, the command runs again.
Edges and tests of `allstop ninja` and `allstop test` have no such outputs, and pay nothing.

A first version trusted the store's index for a copy that a node already had. A test that deleted the file showed that, so the holder now checks its size and time, as for a sync.

## When no other disk has room

A first version went on with one copy and a warning, also after a timeout (threads-39). Now a timeout is repeated for as long as it takes. If the suitable nodes refuse,
any node may use its reserve. If none has room, the command waits like any other after a shortage, and fails after two minutes.

That exposed a second bug (threads-41), whose script had passed 5 of 5 runs before, although a directed test failed. Five nodes with 256 MiB each run threads that cannot move, and each writes 120 MiB. All backups of one producer
go to one node, so a node could receive 218 MiB of them and then have no room for its own outputs. The drains in the report were not the cause: they leave each disk at 60 MiB or less, all of it evictable.

| Option | Result |
|---|---|
| Evict backups when the disk is short | Rejected: that is threads-39 again. |
| Release a backup once its thread has dropped the handle | Not built. It needs weak pointers into the interpreter, a commit before each release and a request from the holder. It would also halve the disk space of dropped outputs. |
| A full node passes its backups on, and deletes them once two others have confirmed theirs | 5 of 6 runs passed. Other nodes refilled the freed space before the write was repeated. |
| **The same, and it takes no backup until that repetition** | 5 of 5 runs passed, with 1,200 of the pool's 1,280 MiB in use. |

A build whose outputs need more than half of the pool's disks now fails with that reason. With 814fc310 it ran, and any crash could fail it.

## Cost

Four nodes with two slots each, on six cores of one host with a load average of about 200 from other work, so the figures are noisy. Milliseconds on the build clock, five alternating runs each.
Separate machines add a round trip and the transfer of each output; that was not measured.

| Program | 814fc310 | With backups | Ratio of medians |
|---|---|---|---|
| 200 commands in turn, 10 kB each | 2044, 2256, 1728, 1915, 1555 | 2061, 2341, 4159, 2075, 2008 | 1.08 |
| 600 threads, 200 kB each | 2695, 2618, 2308, 2553, 2579 | 3012, 2523, 2849, 3288, 3430 | 1.17 |
| 3 commands in turn, 64 MiB of `/dev/urandom` each | 1205, 1672, 1527, 1389, 2746 | 1716, 2742, 2566, 2423, 3291 | 1.68 |
| 300 cache hits, 100 kB each | 82, 95, 83, 125, 98 | 167, 171, 197, 162, 261 | 1.80 |

Outputs also take twice the disk space until their build ends.

## Tests

| Bug | End | Test in `test/recovery` |
|---|---|---|
| threads-25 | Fixed | `TestThreadDoesNotGoBackAfterTheLossOfItsNode/read_in_a_later_iteration` |
| threads-32 | Fixed | `…/read_after_another_output` |
| threads-37 | Fixed | `…/read_after_a_poll` |
| threads-38 | Fixed | `…/read_after_a_message` |
| threads-39 | Fixed | `TestCommandWaitsUntilASecondNodeHasRoomForItsOutput` in `test/operations`; `TestBackupIsRepeatedUntilItSucceedsOrTheShortageHasLasted` in `internal/node` |
| threads-41 | Fixed | `TestBackupsLeaveADiskThatItsOwnThreadNeeds` in `test/operations` |
| A checkpoint gives up a private output | Fixed | `…/checkpoint_after_a_send`, `…/continue_as_after_a_send` |
| The output of a cache hit is lost | Fixed | `TestOutputOfACacheHitSurvivesTheLossOfItsHolder` |

The tests of the rewind and its undo went with them. Tests of regeneration now delete both copies.

In the simulation, each command now has a random output, whose digest its job prints and which it reads later. Two disks must hold it when the command returns.
The mutant `output-without-backup` fails seeds 1 and 2, in schedules 10 and 4.

## Details beyond the manual

**Why a command waits for a second copy.** The log gets a command's result only after a second node has its outputs, so recovery never takes a thread back past anything that was seen.
