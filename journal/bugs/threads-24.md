# threads-24: a dump written by b6c9d710 shows wrong variables

Ids: threads-24. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread is stopped in a comprehension that calls `intersection` with 60,000 keys. The binary that wrote the dump shows `index = 336`, and a newer one 658.

**Cause.** The fix of [threads-23](threads-23.md) changed the charges of four set methods without a new field of `Program`.

**Fix.** That fix is reverted. The meter of top-level code now has the program's `ChargeOptions` too; with higher charges, a stored program could have exceeded the limit on top-level steps.

**Test.** `TestSetMethodsWithIndexHooksKeepTheirStepCounts`, with counts measured at b6c9d710, and `TestTopLevelCodeOfAnEarlierReleaseKeepsItsCharges`.

**Cost.** threads-23 is wholly open again. Dumps of the unreleased commits that had that fix are replayed with the earlier charges.
