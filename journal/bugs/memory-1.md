# memory-1: a node's heap reached twice its limit while an ended build was closing

Ids: memory-1. Tier 2. Status: fixed

**Found by** an intermittent failure of `TestHiddenMemoryHarmsNoOtherBuild` in CI.

**Symptom.** A node with a heap limit of 144 MiB reached 334 MB of resident memory, when a large build followed one that had just failed for its memory.

**Cause.** An ended build keeps its memory until the directories of its commands are removed. The heap scan waited 5 s for that memory, and then let the other
builds take the whole limit in addition. On a busy disk the removal takes longer. A delay of 20 s in a patched `build.close` gave 326 MB.

**Wrong guess.** That threads outrun the asynchronous scan. 18 runs on a quiet host, and more on two overloaded cores, all peaked below 220 MiB.

**Fix.** While the heap is over its limit, the scan keeps all threads suspended until the builds that were closing at its start have closed. With the same delay, the test passes.

**Test.** `TestThreadsStaySuspendedWhileAClosingBuildFillsTheHeap`.

**Cost.** On a node whose heap is over its limit, threads waited for as long as the disk took to remove an ended build's files, until the fix of [memory-2](memory-2.md).
