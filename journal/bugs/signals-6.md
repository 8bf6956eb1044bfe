# signals-6: the partial output of a failed generator edge without inputs counted as up to date

Ids: signals-6. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** An edge with `generator = 1` had inputs only in its depfile. Its command rewrote the output, emptied that list and failed. The next build succeeded, and left the partial output.

**Cause** `invalidateEntries` logs the hash 0 and the time 0 before a command starts. The hash of a generator is ignored, and the time matters only if the edge has an input.

**Fix** None. An attempt treated that entry as out of date for any edge. It destroyed files of the user ([signals-10](signals-10.md), [signals-11](signals-11.md)), and was reverted. Ninja accepts such an output too.

**Test** The expected failure `TestFailedGeneratorWithoutInputsRunsAgain` in `test/ninjapool`.

**Cost** None.

**End of signals-6.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
