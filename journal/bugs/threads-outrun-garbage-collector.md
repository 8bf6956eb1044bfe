# threads-outrun-garbage-collector: a node exceeded its memory limit by half on a loaded host

Ids: K35. Tier 2. Status: fixed

**Found by** `TestEachBuildIsChargedForItsOwnMemory`, which failed in about 30% of its runs on a loaded host.

**Symptom.** With `GOMEMLIMIT=192MiB`, a node reached up to 351 MiB while a build with tens of thousands of threads failed, and once 303 MiB beside one growing thread.

**Cause.** The first guess was the failure cut. A heap profile at the peak gave it only 19 MB. The runtime's metrics showed the rest: with the live heap near `GOMEMLIMIT`, Go
limits its collector to half of the CPU time and stops slowing allocations. A collection then took 100 to 300 ms, in which a neighbor with 10 MB of variables added up to 50 MB of garbage.
Only single allocations of a sixteenth of the limit waited for room.

**Fix.** At its check of the heap, every 16 MiB, a thread waits for a collection if the heap exceeds its capacity and has grown by a sixteenth of the limit since the last one. It can be stopped meanwhile.
The second condition keeps threads running if the agent's own data fill the heap.

**Test.** `TestThreadWaitsForAnOverdueCollection` (internal/language/interpreter/guard) reaches 500 MiB without the fix, for a bound of 146.
Five cases of the test above, on four cores beside four busy loops: before, 2 of 8 runs failed and the Go runtime held up to 288 MiB; afterwards 0 of 10, and 234 MiB.

**Cost.** Five more readings of runtime metrics for each 16 MiB or 16 ms of a thread. No thread waits while the heap is within its capacity.
