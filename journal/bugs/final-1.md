# final-1: the second build emptied a correct output

Ids: final-1. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A remote edge listed `stage`, and a later local edge emptied it. The next build ran the listing edge alone, and succeeded with an empty output.

**Cause.** The fix of [clients-8](clients-8.md), which was never released, recorded listings in the build directory, where local commands change entries unobserved.

**Fix.** That part is undone, since a rule for attributing such changes had already failed once ([files-8](files-8.md)). Its cost is that this part of clients-8 is open again.

**Test.** `TestLaterEdgeEmptiesAListedDirectory` in `test/ninjaparity`. Only the reproduction was run without the fix.
