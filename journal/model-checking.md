# Simulation and model checking

The end-to-end tests passed, but they reach few interleavings. The shard state machine, the generations of the event log and the
epoch protocol each promise something for every interleaving. Three methods were applied, and they found different defects.

## What was found

| Defect | Consequence | Found by |
|---|---|---|
| A fenced owner applied an acknowledgement of its successor's envelopes | Panic of the whole node | Simulation, seed 36 |
| A thread that had printed moved to another shard | Its lines were reordered | Simulation, seed 111 |
| A fenced owner applied credit for its successor's messages | Panic of the whole node | Simulation, seed 369 |
| A thread that had sent could move after a restart or `continue_as` and a recovery | Its messages were reordered | Review; the simulation shows it at seed 739 |
| A drain moved a shard whose backup was dead | One failure failed the build | Property test of the planner |
| The recovery error of a replaced generation was fatal | A paused node failed a healthy build | Review; now the defect `TRUST_STALE_RECOVERY_ERROR` |
| A new log did not wake threads that waited for the old one's backlog | Hang | Review |
| Recoveries during a stop counted against threads, which cannot run then | Five single failures failed the shard's threads | Review |
| A successor on the same controller got changes before the whole state | A build could end without its results | Review |
| Event sequences depended on the wall clock across a node's restart | Hang | Review |

The first four were suspected from reading the code, and the simulation was built so that it could reach them. Those found by review alone have unit
tests, and were not reproduced on real processes. Spin found no defect in either protocol. In particular, keeping the epoch across a failover is safe within its bounds.

## Defects that needed a design

| Defect | Choice | Rejected |
|---|---|---|
| A backup that died during a drain failed the build, because the healthy owner had closed the shard. | The owner retains an encoded state until a later generation is active, and the planner gives the shard back. A recovery error is an input of the planner, and no longer fatal by itself. | Letting the owner run on until the activation: its commands would run twice at once. |
| After `restart` and a resume, a stale passive state could end the build. | The node withdraws that state before it confirms the restart, on the same link. | Clearing it in the coordinator: a passive state that is still on its way sets it again. |
| Drains counted as crashes. | The generation says whether its predecessor's owner was dead. | |
| A repeated resume reported "not stopped", or ended a later epoch. | The client names the epoch. A successor also accepts that number for the same stop under a new one. | Naming it alone: a resume would fail whenever a failover renumbers the stop. |
| Hundreds of MB of pending messages closed the node's session. | The coordinator pulls sorted pages and merges them into the client's stream. The cursor is a message's key. | An index as the cursor: it shifts when a shard is recovered on that node during the stop. |
| A lost output of a command that is not deterministic failed a thread that had sent any message since. | The thread goes back to the command when it uses, sends or returns the output. | Going back during replay: that repeats commands whose outputs are never used, and can diverge where nothing had to fail. |

The rejected options were reasoned about, not built. The retained state is in `sealing.pml`, where `RESTORE_STALE_STATE` shows that it must be
discarded; it raised the larger case from 665,564 to 841,940 states. The stale passive state and the repeated resume have unit tests only.

With 300 messages of 1 MB in one mailbox, `inspect --json` took 14 s on an overloaded 4-core machine, nearly all of it in the client.

The test for lost outputs hung on a defect that nobody had suspected. `cp in out` has the digest of its input, so its recipe replaced the one that
could produce that digest, and the regeneration waited for itself. A shard now keeps the first recipe of a digest.

## Reordered lines

For the reordered lines, the choice was between ordering a thread's lines across shards in the coordinator, also after a failover, and not moving a thread
that has printed. The second is one condition, and the threads that move in the benchmarks do not print first. Its cost for other builds was not measured.

## The shard simulation

`go test ./internal/threads/shard` runs 2,000 schedules of 2 to 4 real shards in about 6 s. 50,000 schedules passed in 133 s, with 124,524 checked cuts, 150,418
records lost in crashes, 118,199 batches to fenced owners and 18,783 moves. Each model thread is a function of its history, as a Starlark thread is,
so recovery, moves and restarts need no bookkeeping in the test. Messages carry the thread's own counters, so the check does not trust the shard's sequences.

- A wrong guess: the order of messages was checked on every instance. Seed 6331 failed on a fenced owner, which mixes its own history with its successor's.
  Nobody can see that state, so fenced owners only have to survive and release nothing.
- Messages that fill a 4 MiB window make a schedule take 0.5 to 1.4 s instead of 2 ms, so only every thousandth has them. Two of the defects below need one.

| Seeded defect | First failing seed |
|---|---|
| Credit a message again after a restart | 1 |
| Print again after a restart | 1 |
| Acknowledge before the commit | 2 |
| Accept repeated envelopes | 2 |
| Release under an inactive log | 4 |
| Keep the old log's indexes in `SwitchLog` | 4 |
| Release envelopes before the commit | 5 |
| Accept behind a closed gate | 5 |
| Restore without the forwarding table | 5 |
| Never retransmit | 7 |
| Return messages to the end of the mailbox | 18 |
| Accept an envelope before its thread's spawn | 40 |
| Do not acknowledge a repeated envelope | 60 |
| Do not list the mailbox of a moving thread | 113 |
| Release log lines before the commit | 585 |
| Move a thread that has sent | 739 |
| Return no credit for dropped messages | 1000 |
| Do not wake a sender on credit | 2000 |

`TestQuiescenceIsExact` in `internal/control/coordinator` fails at seed 0 without the envelope counters, and at seed 1 with one total in place of a counter for each receiver.

## The size of the models

[spec/README.md](../spec/README.md) has the properties and bounds. The first epoch model did not finish its smallest failover case: it had passed 2 million states
after 18 s. Three changes together brought that case to 981,048 states; they were not measured apart.

- A node reports at once, since the link's delay covers the time to stop.
- Frames that a node is certain to refuse, and saved state that nothing reads any more, are cleared at once.
- Each link has its own process, in place of one process that chooses a link and may find nothing to do.

A coordinator that crashes at the failover gives 228,754 states for the same bounds, so the cases with more hits, requests or faults use that.
Sequence numbers are not normalized, which would be the next reduction.

In the model of the log, each generation has two anonymous backups and a crash is an unbounded delay, so no fault needs a bound. Three owners with four
generations and two records did not finish in 30 s, so two smaller configurations are checked.
