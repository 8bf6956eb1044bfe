# A process that is not dumpable passes all breakpoints

Ids: non-dumpable-process-passes-breakpoints. Tier 3. Status: open (no attempt)

**Found by** a tester. e8326789 does the same, and its manual did not say so.

**Symptom.** After `prctl(PR_SET_DUMPABLE, 0)`, a process has no more hits. The console says so.

**Cause.** The follower releases the process at that call. Its children would otherwise inherit traps that only root can remove.

**Test.** `TestProcessThatIsNotDumpableHitsBreakpoints` (internal/exec/breakpoints) is expected to fail.
