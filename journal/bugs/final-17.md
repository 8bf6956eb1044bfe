# final-17: other accounts could recover secret variables from the state

Ids: final-17. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A build ran with a six-digit `PGPASSWORD`, which no flag or command named. Another account recovered it from `.allstop/state` by trying all values. A remote edge could read the state too.

**Cause.** The first fix of [final-9](final-9.md), a repair of the fix of [clients-45](clients-45.md) that was never released, stored an unsalted hash of every environment variable.

**Fix.** The fix of clients-45 was reverted: any change of `--env` runs the edges again, and the state has nothing about inherited variables.

**Test.** `TestStateHasNoHashOfAnInheritedVariable` in `test/ninjaparity`.

**Cost.** clients-45 is open again.
