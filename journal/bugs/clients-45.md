# clients-45: adding `--env` repeated download steps, which destroyed edits

Ids: clients-45. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** The user passed `--env CDPATH=$CDPATH`, which changes nothing for local commands. Every edge ran again: an ExternalProject's download deleted edits, and its patch failed.

**Cause.** `findAdditionalReason` compared the flags, not the values that a local command gets.

**Failed attempts.** The first kept a local script up to date if each new flag had the value of the present environment, which left outputs stale ([final-9](final-9.md)). The second compared the flag with hashes of the environment of the last run, which disclosed guessable secrets ([final-17](final-17.md)). Both decided for each edge alone, and so repeated a modifying edge without its producer ([final-19](final-19.md)). Both were reverted before a release.

**Test.** `TestEnvFlagWithTheInheritedValueRepeatsNoLocalScript` in `test/ninjaparity`, which is expected to fail.

**End of clients-45.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestEnvFlagRepeatsNoEdge`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
