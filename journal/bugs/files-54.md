# files-54: excluding the link to a small SDK keeps all commands off the pool
Ids: files-54. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A small SDK excludes its link to a tree with 100,001 links. Once the project excludes its link to the SDK, all commands run on the client, and the message says that the SDK exceeds the limit. Release d0559017 uses the pool.

**Cause.** `scanExcludedTrees` follows every link of an excluded tree, also an excluded one. Since the last fix of [files-32](files-32.md), exceeding the limit there is an error.

**Fix.** None was attempted.

**Test.** The expected failure `TestExcludedLinkInAnExcludedTreeDoesNotCountAgainstTheEntryLimit` (internal/client/userfiles).

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
