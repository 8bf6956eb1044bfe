# programs-6: long thread names made a log segment too large
Ids: programs-6. Tier 1. Status: fixed

**Found by** an independent model that tested build programs.

**Symptom.** A build whose threads had long names and printed many short lines never ended, and lost its log.

**Cause.** Each line carries its thread's name, but the size that cut segments and bounded buffers left it out. A segment exceeded 64 MiB and was retried unchanged.

**Fix.** Buffers, the record's tail and segments count the stored size. The documented limits on logs count what they did before; the record keeps that sum, which a successor used to take from the segments' sizes.

**Test.** `TestLongThreadNamesKeepSegmentsReadable` (test/operations).

**Cost.** `print` waits earlier for a save if names are long.
