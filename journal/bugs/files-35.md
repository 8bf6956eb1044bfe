# files-35: an excluded directory counted against the limit of 100,000 entries
Ids: files-35. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** All commands ran on the client although a rule excluded the large directory, or the directory with the link to it.

**Cause.** The search exempted only a link that was excluded itself.

**Fix.** After it exceeds the limit, the search repeats and treats each excluded directory, and each link in one, as an excluded tree of [files-32](files-32.md). Without any rule, the documented fallback remains. It also remains for an excluded tree that is searched and exceeds its own limit, since ignoring the rest of it was a leak.

**Test.** `TestExcludedDirectoriesDoNotCountAgainstTheEntryLimit` (internal/client/userfiles), whose last two cases are expected to fail.

**Cost.** Such a build visits the first 100,000 entries twice. The time was not measured.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
