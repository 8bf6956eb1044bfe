# threads-10: one failure is shown once for each thread that passes it on

Ids: threads-10. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** Ten unjoined threads join one failed thread with `check = False` and call `fail` with its error. The build's error has the cause ten times. A thread that fails with an error from its arguments or a message gets a `FAILED:` block of its own.

**Cause.** The fix of [threads-4](threads-4.md) recognizes only known failures. `describeFailures` knew only the uncollected ones, and a node knows only those that the thread has joined.

**Fix.** `describeFailures` gets all failures. The client omits a `FAILED:` block that quotes another one that it has received.

**Test.** `TestCollectedFailureThatManyThreadsPassOnIsListedOnce` (test/recovery) and `TestFailureThatQuotesAReportedOneIsNotShown`.

**Cost.** The client keeps the header and 100 characters of each failure. It shows both blocks if the cause reaches it more than 300 ms after the quotation.
