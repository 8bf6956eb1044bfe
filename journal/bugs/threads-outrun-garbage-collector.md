# threads-outrun-garbage-collector: a node exceeded its memory limit by half on a loaded host

Ids: K35. Tier 2. Status: fixed

**Found by** `TestEachBuildIsChargedForItsOwnMemory`, which failed in about 30% of its runs on a loaded host.

**Symptom.** With `GOMEMLIMIT=192MiB`, a node reached up to 351 MiB while a build with tens of thousands of threads failed, and once 303 MiB beside one growing thread.

**Cause.** The first guess was the failure cut. A heap profile at the peak gave it only 19 MB. The runtime's metrics showed the rest: with the live heap near `GOMEMLIMIT`, Go
limits its collector to half of the CPU time and stops slowing allocations. A collection then took 100 to 300 ms, in which a neighbor with 10 MB of variables added up to 50 MB of garbage.
Only single allocations of a sixteenth of the limit waited for room.

**Fix.** At its check of the heap, every 16 MiB, a thread waits for a collection if the heap exceeds its capacity and has grown by a sixteenth of the limit since the last one. It can be stopped meanwhile.
The second condition keeps threads running if the agent's own data fill the heap.

With each busy loop in a session of its own, which takes far more CPU time from a cluster, 1 of 10 runs still failed, at 304 MiB. The failed build then kept its memory for 6 s, its cut took 28 MB more, and the neighbor 35.
So other builds now stay suspended until a build that has failed for its memory has ended, for at most 10 s. The runtime then held at most 249 MiB in 15 runs, three at a time, against 279; the resident size is about 25 MiB more.
What remains above the limit is the cut, and the spawns that a shard accepts at once when a scan resumes it: 18 MB in one profile.

**Test.** `TestThreadsStaySuspendedUntilAFailedBuildHasEnded` (internal/node/heaplimit). `TestThreadWaitsForAnOverdueCollection` (internal/language/interpreter/guard) reaches 500 MiB without the fix, for a bound of 146.
Five cases of the test above, on four cores beside four busy loops: before, 2 of 8 runs failed and the Go runtime held up to 288 MiB; afterwards 0 of 10, and 234 MiB.

**Cost.** Five more readings of runtime metrics for each 16 MiB or 16 ms of a thread. No thread waits while the heap is within its capacity.
The Starlark threads of other builds on the node pause during the cut of a build that has failed for its memory; their commands go on.
