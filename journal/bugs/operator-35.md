# operator-35: a controller that resumed after a temporary replacement hung its builds
Ids: operator-35. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A suspended controller was replaced under its name, and resumed after the replacement had stopped. It was healthy, but its builds never started, or it panicked with `tocommit is out of range`.

**Cause.** A member recovers only at its start. The group had since counted the replacement's acknowledgements and batch ids, so it took each batch of the original for a duplicate.

**Fix.** A member that applies a later process's batch under its own name, or gets a heartbeat that presumes entries which it lacks, opens itself again and repeats the recovery.

**Test.** `TestSuspendedControllerRecoversAfterATemporaryReplacement` (test/operations).

**Cost.** None.
