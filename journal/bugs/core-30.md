# core-30: failures are hidden if a command prints the header of an Allstop failure
Ids: core-30. Tier 3. Status: open

**Found by** an independent model that tested the core.

**Symptom** If the output of a failed command has a line like `thread 1 (main) on node-0 failed:`, as from a nested `allstop run`, its failure is taken for one that was only passed on, and can be missing from the output of the build.

**Cause** From reading, not confirmed: `ListFailedThreads` finds the cause of a failure by a regular expression over its whole text, which includes the output of the command.

**Fix** None.

**Test** `TestFailuresThatQuoteAFailureHeaderAreShown` (test/recovery): 0 of 3 failures shown in 2 of 2 runs; its control shows all 3.
