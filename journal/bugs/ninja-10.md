# ninja-10: the client deadlocks when a fallback meets a failure or a lost input

Ids: ninja-10, ninja-16. Tier 2. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** The client hung after "FAILED", and after a node crash in a Ninja pool of depth 1.

**Cause** A job that ended without outputs after its release ended the plan only if a failure was known by then; otherwise its dependents waited for ever. An edge waited for a lost input in the slot that the producer needed.

**Fix** The scheduler abandons the dependents of any job that ends without outputs, and their waits return. Other edges go on as `-k` allows. A plan without a failure is an error unless every task has finished. `Job.Requeue` frees the slot while a job waits for its inputs, and a repetition takes a slot again.

**Test** `TestJobThatEndsAfterItsReleaseEndsOnlyItsDependents` in `internal/build/ninjabuild`, and `TestEdgeThatLacksALostInputFreesItsSlot` in `test/ninjapool`.

**Cost** None measured.
