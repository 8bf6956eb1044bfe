# core-44: after load balancing, a stopped thread's variables went backwards, or the thread could not be stopped for seconds

Ids: core-44. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread computed, called `run_command` and was moved. Consecutive complete stops showed its counter at 14,934,631 and then at 206,111. With a call between the computation and the command, the stop stayed partial for 4.5 to 9.2 s instead.

**Cause.** A moved thread replays from its entry. Up to its last history step it ignored stops, for however long that took. After that step it stopped anywhere, and showed that earlier state.

**Fix.** Its stack counts as outdated until it is back at the call from which it moved (`hasOutdatedStack` in internal/node/replay.go). A stop waits for the first 2^20 instructions of such a replay and freezes it after them. Reports, queries, dumps and steps then treat the thread as queued, as they do while it travels.

Refusing to move a thread that has computed much was rejected: it would wait for a slot beside idle nodes, and a move to a larger node is not optional.

**Test.** `TestMovedThreadStopsWithoutShowingEarlierValues` in `test/stops`. Its expected failure first required the missing stack that it reported, so it could not observe a fix. It now checks the values of every thread that has frames, and ends without the failure if no replay hides a stack in 30 threads.

**Cost.** A stop during a longer replay has no stack or variables for that thread. The first reproduction assumed that every stopped thread has a frame, and had to be changed to skip one that has none. An independent check found that assumption right, so the missing stack stays open, as an expected failure in that test.

**Closed.** Fixed by [logged positions and the budget of replays](../replay-task.md), which names the test.
