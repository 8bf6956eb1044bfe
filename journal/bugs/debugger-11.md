# debugger-11: the wait-for graph showed a false cycle, and missed a deadlock

Ids: debugger-11, debugger-14. Tier 1. Status: fixed

**Found by** an independent model that tested the debugger's clients.

**Symptom** A producer whose credit was in flight formed a cycle with a consumer that joined it. A failure cut reported no deadlock if any thread had failed earlier.

**Cause** Reports did not name the thread that a credit envelope is for. A failure cut lists ended threads, which counted as able to run.

**Fix** The header of a credit envelope has `to_thread`, and the merge clears `blocked` of that sender. The graph leaves out the ended threads of a cut. A stop that may have unlisted threads no longer claims a deadlock.

**Test** `TestReportNamesTheThreadThatCreditUnblocks` in `internal/threads/shard`, `TestSenderIsNotBlockedWhileItsCreditIsInFlight` in `internal/stop/snapshot`, `TestThreadThatHasEndedHidesNoDeadlockInFailureCut` and `TestStopWithUnlistedThreadsReportsNoDeadlock` in `internal/debug/debugger`.

**Cost** None.
