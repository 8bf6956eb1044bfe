# call-graph-misses-calls: a storm split after a call that the call graph lacked

Ids: call-graph-misses-calls. Tier 1. Status: fixed

**Found by** a tester of 4ba6d5b22. It came with d0cc4d08e; 48a97fea passes.

**Symptom.** 60 threads woke together and reached a breakpoint through `continue_as(HANDLERS["c"])` or `sorted(*arguments)`. Their storms took several stops, and the first named no coalescing limit.

**Cause.** A stop [waits only for threads that can hit](../coalescing.md#half-of-the-budget-and-only-threads-that-can-hit). The call graph listed the builtins that call a function, and took every other call for harmless.
It also lacked fields with computed names, a shadowed `spawn_thread`, and threads that spawn or wake a thread that hits.

**Fix.** The default is reversed: a call may run any function value, unless it names a `def`, a loaded name, or a listed builtin or method that calls nothing. A thread is also a candidate if it spawns one,
if it sends while some candidate receives, or if some thread both joins and can reach a breakpoint. The tester's two cases split 6 and 8 of 8 storms before, and none afterwards.

**Not covered.** The end of a thread whose joiner then only spawns a thread that hits. Counting it would make a candidate of every thread of nearly every program.

**Cost.** The graph does not know a message's receiver, so one candidate that receives makes every sender a candidate. That includes `bench pool`, whose tickers have a `receive_message` for the pipeline traffic.
Three alternating runs of 7 s with `--traffic coalescing` on five nodes, on a shared host at a load average of about 60, took 30, 31 and 70 ms from the first hit to `stopped` at p50 before, and 23, 145 and 78 ms afterwards, with one partial stop.
It was not measured on many machines. The rule for senders is a precaution: storms of woken receivers split no more often without it than at 48a97fea.

**Tests.** `TestCallGraphHasEachCallThatAProgramMakes` runs 34 forms of call and 300 seeded chains of them, and compares the graph with the threads that lead to the hit. `TestEntriesThatReachABreakpoint` has the wakeups.
