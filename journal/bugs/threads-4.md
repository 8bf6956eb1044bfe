# threads-4: failures are hidden if the first line of their message has the header of an Allstop failure

Ids: threads-4. Tier 3. Status: open

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** Three threads call `fail(result.stderr)`, where stderr begins with `thread 1 (main) on node-0 failed:`, as after a nested `allstop run`. The build shows one failure, and "2 further threads only passed on a failure above".

**Cause.** The remainder of [core-30](core-30.md). `ListFailedThreads` takes each header in the first line for a thread of this build.

**Fix.** None.

**Rejected on paper.** Accepting a header only after `join_thread:` would count a failure that a program passes on with `fail` as independent. Ignoring a header of `main` leaves the nested build's other threads.

**Test.** `TestFailuresThatBeginWithAFailureHeaderAreShown` (test/recovery) is an expected failure.
