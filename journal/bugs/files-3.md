# files-3: an edge that changes its own input never becomes up to date

Ids: files-3. Tier 3. Status: equal to Ninja

**Found by** an independent model that tested the fix of [K5](K5.md).

**Symptom** A local command that touched a large input ran in every build, and a program that was copied into a new include directory caused a recompilation. A local command that gives an input new content each time, such as a build counter, runs in every build.

**Cause** The evidence that [ninja-2](ninja-2.md) asks for is unchanged content, and large or linked files were not hashed. Any file in a missed directory counted. New content cannot be told from the user's edit.

**Fix** A repeated run hashes its inputs at any size. In the build directory, only a header counts for a compilation. The counter would need the observation of local commands; accepting it again would lose edits.

**Test** `TestCommandThatTouchesALargeOrLinkedSourceConverges` and `TestProgramInANewIncludeDirectoryCausesNoRebuild` in `test/ninjaparity`. `TestCommandThatGivesItsInputNewContent` shows what is left.

**Cost** The repeated run reads its inputs twice.

**Why the rest has no fix** A script that appends to its input in each of n runs, and a user who saves that input during each of n runs, leave the same content, times and logs. The first edge must be up to date, and the second must run (`TestEditsDuringConsecutiveRunsAreBuilt`). No n separates them, so a rule that converges loses the user's last edit. A needless run is the smaller harm.

**End of files-3.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
