# core-25: breakpoint stops used up the timeout of a frozen command

Ids: core-25. Tier 1. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** After about 900 stops, a command with a timeout of 3 s had timed out with 0.44 s of CPU time.

**Cause.** Commands freeze at the first hit, but the build clock runs on until concurrent hits have happened, for at least 2 ms.

**Fix.** Timeouts of commands have a clock of their own, which runs only while the gate is open and never jumps.

**Test.** `TestHitsUseNoTimeoutOfACommand`.

**Cost.** None.
