# final-23: a `generator` edge that patched its input failed in all later builds

Ids: final-23. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** An edge with `generator`, not that of the manifest, patched its declared input. The next build ran it again, and `patch` failed from then on.

**Cause.** The fix of [clients-52](clients-52.md), which was never released, repeated every edge with `generator` whose input had changed during its run. The bound of [final-12](final-12.md) needs a successful run.

**Fix.** `findGeneratorReason` applies only to the edge that has the manifest as an output.

**Test.** `TestGeneratorOfAnotherFileThatPatchesItsInputRunsOnce` in `test/ninjaparity`.

**Cost.** clients-52 is open again for a generator that declares only a stamp, on which the manifest depends. The edge of the manifest is still repeated if it patches its own input.
