# files-40: a checkout in an excluded tree kept the project off the pool
Ids: files-40. Tier 3. Status: required by the rules of exclusion. Its fix went with [the leak that they had allowed](link-in-excluded-directory-is-sent.md).

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** Compilations ran on the client, because an unused checkout below an excluded link excluded its own link to the headers of the project.

**Cause.** The fix of [files-32](files-32.md) applied the rules of every excluded tree.

**Fix.** That of [files-38](files-38.md). In a tree that is still searched, such a rule cannot be told from that of files-32, which must apply.

**Test.** No expected failure can exist, because `TestRulesAndLinksInAnExcludedDirectoryCount` (internal/client/userfiles) must assert the opposite.

**Cost.** See files-38.

**End.** Without the rule for the outer directory, the other rule withholds the link's target. Sending it with both would let an added rule release a file, which [the manual](../../docs/security.md#excluded-files) rules out.
