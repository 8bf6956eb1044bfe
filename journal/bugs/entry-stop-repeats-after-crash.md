# entry-stop-repeats-after-crash: `stopOnEntry` stopped again after a recovery of `main`

Ids: entry-stop-repeats-after-crash. Tier 3. Status: fixed

**Found by** a tester, who killed the node of `main` in its first call after `continue_as`.

**Symptom.** The build stopped a second time with the reason `entry`. The same happened after `allstop restart` of `main`.

**Cause.** A node took `main` without a logged position for one that had never run. `continue_as` and a new attempt discard that position too.

**Fix.** The stop on entry also requires the first attempt and no continuation.

**Test.** `TestRecoveryDoesNotRepeatTheStopOnEntry` (test/stops).

**Cost.** None.
