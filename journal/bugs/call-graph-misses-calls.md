# call-graph-misses-calls: a storm split after a call that the call graph lacked

Ids: call-graph-misses-calls. Tier 1. Status: fixed

**Found by** a tester of 4ba6d5b22. It came with d0cc4d08e; 48a97fea passes.

**Symptom.** 60 threads woke together and reached a breakpoint through `continue_as(HANDLERS["c"])` or `sorted(*arguments)`. Their storms took several stops, and the first named no coalescing limit.

**Cause.** A stop [waits only for threads that can hit](../coalescing.md#half-of-the-budget-and-only-threads-that-can-hit). The call graph listed the builtins that call a function, and took every other call for harmless.
It also lacked fields with computed names, a shadowed `spawn_thread`, and threads that spawn a thread that hits.

**Fix.** The default is reversed: a call may run any function value, unless it names a `def`, a loaded name, or a listed builtin or method that calls nothing. A thread is also a candidate if it spawns one.
The tester's two cases split 6 and 8 of 8 storms before, and none afterwards.

**Not covered at first.** A thread that cannot hit, and has yet to send or end, was not awaited, although it may wake one that hits. [Delivery rounds now follow it](indirect-storms-split.md).

**Tried and removed.** Every sender was a candidate if some candidate receives, and every thread if one joins and can hit. The graph knows no receivers, so unrelated sleepers delayed stops again:
all 16 simulation runs had a node coalesce for 4 to 22 ms, where 4 are allowed. In three programs in which such threads wake receivers, storms split about as often without that rule as in an older build: at most 2 of 8.

**Tests.** `TestCallGraphHasEachCallThatAProgramMakes` runs 34 forms of call and 300 seeded chains of them, and compares the graph with the threads that lead to the hit.
