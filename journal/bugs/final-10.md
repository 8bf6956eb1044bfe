# final-10: an edit was lost after the source had been saved during a prerequisite

Ids: final-10. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** The user saved an undeclared source during a prerequisite, and some builds later during an edge that only read it. The last edit was never built.

**Cause.** The second attempted fix of [final-5](final-5.md) took the first save for the creation of a temporary file, and the last for an overwrite by the command that named it.

**Fix.** That attempt, which was never released, is reverted.

**Test.** `TestSourceEditedDuringAPrerequisiteAndDuringALaterEdgeIsBuilt` in `test/ninjaparity`.

**Cost.** [final-5](final-5.md), [final-2](final-2.md) and a part of [files-7](files-7.md) are open again.
