# threads-11: a dump written by 482894e7 shows wrong variables

Ids: threads-11. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A thread is stopped in a loop with a subscript. A newer binary shows an earlier value of the loop variable than the one that wrote the dump. Dumps of releases were not affected.

**Cause.** The second fix of [programs-1](programs-1.md) added a hook for subscripts under `Program.has_loop_hooks`, which those dumps already have. Their step counts then named an earlier position.

**Fix.** That hook has its own field, `has_index_hooks`.

**Test.** `TestProgramWithOnlyLoopHooksKeepsItsStepCounts`.

**Cost.** Dumps of the unreleased commits that had this bug cannot be told from those of 482894e7, and are now replayed without their hook. Nodes of 482894e7 ignore the field, which caused [threads-16](threads-16.md).
