# files-21: with a compiler launcher, an object is rebuilt in every build

Ids: files-21. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds.

**Symptom.** A target rewrote an unrelated `tool/version.h` in every build. A source that included `lib/version.h` was then compiled in every build.

**Cause.** The second fix of [clients-9](clients-9.md), which was never released, took a file for new if its change time followed the start of the compilation.

**Fix.** A run also records the files that existed both before its plan and at its end.

**Test.** `TestUnrelatedHeaderThatEveryBuildRewritesCausesNoCompilation` in `test/ninjaparity`.

**Cost.** The roots are known only from an earlier run, so one further compilation follows the first build. A plan walks those roots unless its scan has. A header that is removed during the plan and restored during the compilation counts as seen by the compiler.
