# final-11: an unrelated glob of `rm` hid the removal of a source

Ids: final-11. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A remote edge listed `pages`. The user removed a page during a later edge with `rm -f ../pages/*.bak`, and the index kept that page.

**Cause.** The second attempted fix of [final-5](final-5.md) accepted any glob in a listed directory, without comparing it with the removed entries.

**Fix.** That attempt, which was never released, is reverted.

**Test.** `TestUserRemovesASourceDuringTheRemovalOfAnUnrelatedGlob` in `test/ninjaparity`.

**Cost.** [final-5](final-5.md), [final-2](final-2.md) and a part of [files-7](files-7.md) are open again.
