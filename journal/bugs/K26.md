# K26: some state has no bound

Ids: K26. Tier 2. Status: open

**Found by** the project's own journal ([flat-memory.md](../flat-memory.md), [controller-memory.md](../controller-memory.md), [fair-shares.md](../fair-shares.md)).

**Symptom.** There is no bound on the artifact index, entries of ended threads, a large shard's log, listed messages on a controller, or slots lent by stopped builds. A command's memory is only sampled.

**Fix.** None. Nobody has attempted one yet.

**Test.** `TestEntriesOfEndedThreadsLeaveMemory` (internal/threads/shard) shows the entries of ended threads, as an expected failure. The other parts have no test.
