# K3: a late hit was lost if its node died in that stop

Ids: K3. Tier 1. Status: fixed

**Found by** the project's simulation, and reproduced by an independent model that tested stops, messages and logs.

**Symptom.** A hit arrived after a partial stop was published, its node died before the resume, and the build ended without stopping there.

**Cause.** A hit counted as shown once a report had it.

**Fix.** As in [core-4](core-4.md).

**Test.** `TestLateHitSurvivesItsNode`.

**Cost.** See core-4.
