# A leak check can hang after a thaw of the signal freezer

Ids: leak-check-hangs-after-thaw. Tier 2. Status: fixed, except after a freeze that ends before it is confirmed ([K8](K8.md))

**Found by** the project's own tests. `TestStopsAndYieldsShortenNoTransfer` failed two of four full runs with AddressSanitizer and the signal freezer, and 5 of 221 runs on overloaded cores.

**Symptom** The program never ended. In a second form, no later freeze of it was confirmed either. A program that makes 150 leak checks under freezes showed one or the other in 11 of 24 runs.

**Cause** LeakSanitizer starts a child that attaches to each thread of the program. There were two mistakes.

1. On a node, that child waits in its stop until the agent has detached the thread. If a freeze had seized that thread again, the thaw detached it, but left it in the set of threads for which the child waits.
2. `PTRACE_ATTACH` sends `SIGSTOP`, and any `SIGCONT` discards a pending one. The thaw continued children first. A child that attached before the `SIGCONT` for its parent then waited for a stop that never came.

The second was the first guess, from reading. The dump of the failed test showed the first, and the second appeared only once that was fixed: in 3 of 9 runs on the client.

**Fix** One function forgets a thread, wherever it is detached. A process with one thread stays in its ptrace stop until every `SIGCONT` has been sent, and parents are detached first.
A process with several is still detached before its `SIGCONT`, because one of its threads could otherwise begin a leak check while the agent traces another.
Continuing parents first was rejected: a parent with job control would find its children stopped.

**Test** `TestBorrowerRunsAfterAThawHasDetachedItsThread` forces the first order. `TestSignalledChildRunsOnlyAfterItsParentIsContinued` failed 20 of 20 runs without the second fix.
`TestLeakChecksEndUnderFrequentFreezes` is the quick form of the original case, and needs a loaded host to fail. After the fixes, 160 of 160 runs of the program passed on the client.

**Cost** None was measured. A thaw of a sanitizer program can take one more operation of the tracer.
