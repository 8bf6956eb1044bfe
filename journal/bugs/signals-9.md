# signals-9: the partial output of a failed generator without inputs counts as up to date after `-t restat`

Ids: signals-9. Tier 1. Status: equal to Ninja

**Found by** an independent model that tested interrupts and timeouts.

**Symptom** As in [signals-6](signals-6.md), with `allstop ninja -t restat` after the failure.

**Cause** That of signals-6. The tool also gives the invalidated log entry the time of the output, so the reverted fix of signals-6 missed this case.

**Fix** None. Testing the hash alone would widen [signals-10](signals-10.md) and [signals-11](signals-11.md).

**Test** The expected failure `TestFailedGeneratorWithoutInputsRunsAgainAfterRestat` in `test/ninjapool`.

**Cost** None.

**End of signals-9.** Equal to Ninja, by [the rules for rebuilds](../rebuild-rules.md): `TestScriptRunsWhenNinjaRunsIt`.

**End.** Equal to Ninja: see [rebuild-rules](../rebuild-rules.md), which names the present test.
