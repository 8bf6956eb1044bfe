# indirect-storms-split: a storm that spawns, joins or other senders release took several stops

Ids: indirect-storms-split, K31. Tier 1. Status: partly fixed (failures of unrelated threads, late sleeps of wakers, and spawns that wait for a lease)

**Found by** an independent review of the promises.

**Symptom.** Four threads hit at a deadline, and eight more after a spawn, a join, two joins, or a message from a thread that cannot hit. In the simulation, each of the four kinds split 72 of 72 storms, and no stop named a cause.

**Cause.** A delivery round followed only messages, and only to threads that waited in the code of one that had hit. The turn of a thread that cannot hit was cancelled, even if one that can was waiting for it.

**Fix.** A shard with a hit reports the entry functions whose own calls can reach a breakpoint. The coordinator then runs a round for each spawn, result and message in flight to such a thread.
In the first 60 ms it also follows the joins that those threads wait for in turn, and gives a cancelled turn back if such a thread has joined its owner, or waits for a message in the code that has hit.
A stop that ends with such wakeups pending names the limit `time`. The decision uses the merged reports, so no node waits for a sleeper that nobody waits for.

| Option | Result |
|---|---|
| Make every sender and joined thread a candidate on the nodes | [Tried earlier](call-graph-misses-calls.md): unrelated sleepers delayed every stop. |
| Give back all cancelled turns while any thread that can hit is blocked | Built first. A `main` that calls `breakpoint()` and then waits caused a needless round in 2 of 12 seeds. |
| Count the threads that only spawn one that can hit | Rejected on paper: `main` nearly always does, so each message or result for it would cost a round. |
| Deliver every message from a thread that has hit, since any receiver may fail | Rejected on paper: a send just before a breakpoint is common, and each such stop would take a round. |

**Result.** In 80 seeds, none of 480 storms split for spawns, joins or messages. With two joins, a storm splits if its rounds outlast the 60 ms, and names `time`: 4 of about 260 in one run of 48 seeds. A storm of sleepers alone still has no round.

**Cost.** Such a stop took 31 to 37 ms instead of 11 to 14 in the simulation, and 55 to 65 ms with two joins, where it had taken several stops. If a thread that could hit has traffic and does not hit, a stop takes up to two rounds that add nothing;
if it has joined threads whose own joins keep ending, up to ten within 60 ms. With such traffic, the median stop took 9.7 and 7.1 ms against 3.3 and 2.8, in alternating runs of four nodes on a loaded host. Beside loops of small reads it took 4.6 and 3.7 ms against 3.5 and 4.5. Separate machines were not measured.

**Artifacts.** A tester also found that 40 threads which read 3 bytes before their hit took 24 stops for 10 storms, and 14 after `write_artifact`. A read, and the wait for a permit to write, ended the thread's turn.
Both are now part of it, for up to eight reads of 64 KiB, and both programs take 10 stops: `TestStormAfterSmallArtifactsIsOneEpoch`. A stop waits for such a read by a thread that can hit, for at most its 115 ms.
That tester's storms of 40 and 200 spawns split 18 to 30 times in 30 before, and now never.

**Left.** A larger read or a sync, as in `save_checkpoint`, still ends the turn. The failure of a thread that cannot reach a breakpoint is not awaited. Neither is such a thread's relative sleep on a node that resumed late, since a round does not start the clock, or a spawn that waits for a lease, which may add nodes to the stop. These name no cause.

**Test.** The simulation's storms, with the mutant `round-ignores-candidates`; `TestDeliveryRoundCompletesTheWakeupsOfCandidates` and `TestCancelledTurnIsRepeatedOnlyIfACandidateWaitsForItsThread`.
`TestFailureOfAWokenThreadThatCannotReachABreakpointSharesTheStop` is expected to fail.
