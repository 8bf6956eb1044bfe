# Replay as a task

**Rule.** A thread that has moved, restarted or been recovered is where its event log says. A replay only rebuilds its interpreter there. No stop waits for one, and replays fail no build for their number.

## Problem

A stack came only from a running interpreter. So a replaying thread was `lost` after a recovery, `unconfirmed` after a retry, and `queued` without a stack after a move, with a state for each case.
Completing a stop needed all replays in memory at once, and only values of 2 MiB or more were counted.

## The position is logged

Each call record has the stack of its call. A move, a call of the client, a hit and a pass of a logpoint log their own point, and so does every thread 250 ms after a report.
A report takes the stack from there. The replay goes on in the background, parks at exactly that point, and is compared with the logged stack before it answers a query. A logged hit is repeated without any replay.

| Option for a thread whose log ends with a call | Verdict |
|---|---|
| No stack until the replay has ended, and then a refresh | Rejected on paper. It costs nothing, but the stop that a user looks at has no stack. |
| Park inside the last call | Rejected on paper. A received message would be neither pending nor in a variable. |
| A second record at the next statement | Rejected on paper. It doubles the records, and a crash between the two needs a fallback anyway. |
| **The call's stack, with the variables at the end of its statement** | Chosen. The frames are pinned in the last call, and share their variables with the running ones. |

That position shows a line whose call has returned. A report therefore waits up to 50 ms for such replays, which then stop at their next statement as before.
The first version knew only in memory that a stop had shown it. The simulation found a thread that advanced by a line in a handover, so that is now logged.

**Cost.** The nodes' CPU time for each of 400,000 messages, sent and received on four nodes, alternately on a busy host: 23.7, 30.5, 28.1, 27.7 and 26.8 µs before, and 24.1, 32.7, 31.6, 30.8 and 29.5 µs after.
That is about 1.2 µs for a call with one or two frames, and it grows with the depth of the stack. Logging only the frames that have changed was not tried.

## The budget is measured

While the live heap is under a quarter of its limit, all replays run. Above it, one replay of a build has the turn, and during a stop only one that a debugger waits for. That one discards the other interpreters, as does any above half the limit.
A discarded thread keeps its logged stack, and replays again when it is needed.

Two estimates for each thread were rejected on paper. Allocations count 64 bytes for an instruction, so long computations would run one after another on an empty heap. Traversing the reachable values would slow a replay with many small ones about tenfold.
One threshold for both waiting and discarding was rejected too: replays that fill the budget together would all be discarded for each one that ends.
The price is that on a node with a full heap, a short replay can wait for a long one. Without the budget, both tests of threads-36 below fail at the heap limit.

## Rows

| Row | End | Test |
|---|---|---|
| K32, replays | Fixed | `TestRecoveredThreadIsStoppedAfterItsLastCall`, `TestRecoveredThreadKeepsTheStackOfItsStop` (`test/stops`) |
| K32, packet loss | Impossible; see [its file](bugs/K32.md) | |
| core-40 | Fixed | `TestStopIsCompleteDuringReplayToACheckpoint` |
| core-44 | Fixed | `TestMovedThreadStopsWithoutShowingEarlierValues` |
| core-61 | Fixed | `TestRecoveredThreadsThatDroppedALargeValueCompleteAStop` (`test/memory`) |
| threads-36 | Fixed | `TestRecoveredThreadsWithManySmallTemporariesStayWithinTheHeap`, `TestVariablesOfRecoveredThreadsStayWithinTheHeap` |
| threads-40 | Fixed, as [call-matching](call-matching.md) describes | `TestRetryThatPollsForAMessageBeforeItsEffectDiverges` |
| core-15, core-63 | Open; neither is in this code | |

`TestReplayEndsAtEverySafePoint` replays to the traps and yields of a program. The simulation delays replays by up to 400 ms, asks for the variables of threads that it finds in one, and then checks their runs against the cut.
It finds the mutants `stop-waits-for-replay` and `replay-passes-position`. Seven seeds missed one that does not pin the frames, which `TestRecoveredThreadIsStoppedAfterItsLastCall` finds.
