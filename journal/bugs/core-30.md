# core-30: failures were hidden if a command printed the header of an Allstop failure

Ids: core-30. Tier 3. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** If the output of a failed command had a line like `thread 1 (main) on node-0 failed:`, as from a nested `allstop run`, its failure was taken for one that was only passed on, and was missing from the output of the build.

**Cause.** `ListFailedThreads` searched the whole text of a failure, which includes the output of the command.

**Fix.** It searches only the first line, where `join_thread` quotes a failure. A failure also counts as shown if the build's error contains its whole first line. A header in the first line itself is [threads-4](threads-4.md).

**Test.** `TestFailuresThatQuoteAFailureHeaderAreShown` (test/recovery), which was an expected failure.

**Cost.** A thread other than `main` that quotes a failure after the first line of its own message now counts as an independent failure.
