# final-5: the second build empties a correct output, for a directory outside the build directory

Ids: final-5. Tier 1. Status: open

**Found by** an independent model that tested the fixes of final-1 and pool-10.

**Symptom.** If a local edge empties a directory outside the build directory that a `--remote` edge has listed, the next build runs that edge alone, and succeeds with a wrong output.

**Cause.** As in [final-1](final-1.md), the unobserved removal counts as the user's. d0559017 has the bug too.

**Fix.** None attempted. Running the local prerequisites of such an edge again, before it, might also fix [final-2](final-2.md) and [files-7](files-7.md).

**Test.** `TestLaterEdgeEmptiesAListedDirectoryOfTheSources` in `test/ninjaparity` is expected to fail.
