# core-59: a restart fails a thread whose log is almost full

Ids: core-59. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread prints 1,023 lines of 64 KiB. After a restart its first `print` fails for the limit of 64 MiB, although that line would not be logged again.

**Cause.** The node checked the limit before the shard recognized the repetition.

**Fix.** A line that exceeds the limit passes if it is a repetition.

**Test.** `TestRepeatedLineDoesNotCountTowardsTheLogLimit` (test/recovery).

**Cost.** None.
