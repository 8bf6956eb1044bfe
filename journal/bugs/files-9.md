# files-9: after a reconfiguration, a build undoes a change by a target of Ninja

Ids: files-9. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom** `allstop ninja; ninja sign; cmake -B out; allstop ninja bundle` relinked the program and packaged it unsigned, if the script of `sign` used `bin/*`. d0559017 was right.

**Cause** After a rewrite of `.ninja_log`, and always on a file system without birth times, the second fix of [ninja-6](ninja-6.md) accepted a change only from a target that named the file.

**Fix** That condition is undone. Both cases cannot hold: Ninja 1.11 logs no time for such a target, and the rewrite replaces the time of the log, so the target's change and a later one by the user leave the same evidence. Ninja keeps both, and so does Allstop.

**Test** The case `glob` of `TestChangeByATargetOfNinjaSurvivesARewriteOfTheLog` in `test/ninjaparity`.

**Cost** More of ninja-6 is open: three further cases of its test are expected failures.
