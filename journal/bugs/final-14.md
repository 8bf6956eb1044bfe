# final-14: an edge runs again on a temporary file that a later edge has overwritten

Ids: final-14. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A prerequisite writes an undeclared file, a `--remote` edge reads it, and a later edge overwrites it. A later build runs the remote edge without the prerequisite, and succeeds with a wrong output.

**Cause.** As in [final-5](final-5.md), the unobserved write counts as the user's edit. d0559017 has the bug too.

**Failed attempt.** The second attempted fix of [final-5](final-5.md) covered the first overwrite, but took a second for a restoration. It lost edits ([final-10](final-10.md)), and was reverted.

**Test.** `TestLaterEdgeOverwritesATemporaryFileTwice` in `test/ninjaparity` is expected to fail.

**End of final-14.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestLaterEdgeOverwritesATemporaryFileTwice`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
