# files-21: with a compiler launcher, an object is rebuilt in every build

Ids: files-21. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A target rewrote an unrelated `tool/version.h` in every build. A source that included `lib/version.h` was then compiled in every build.

**Cause.** The second fix of [clients-9](clients-9.md), which was never released, took a file for new if its change time followed the start of the compilation.

**Fix.** A run also records a file that was rewritten in place, which leaves the change time of its directory.

**Failed attempt.** A run recorded all files that existed both before its plan and at its end. That left a stale object ([files-27](files-27.md)): a replacement by `mv` leaves the same statuses as a removal with a later restoration.

**Test.** `TestUnrelatedHeaderThatEveryBuildRewritesCausesNoCompilation` in `test/ninjaparity`. Its case `replaced` is expected to fail.

**End of files-21.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
