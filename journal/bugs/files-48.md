# files-48: a stalled mount behind a link in an excluded directory blocks the build
Ids: files-48. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With the rule `/data/` and the unused link `data/shared`, nothing is built while a mount below its target does not respond. b6c9d710 builds.

**Cause.** A link in an excluded directory does not exclude its target, so the target is searched before each command.

**Fix.** None. An attempt treated the target like that of an excluded link. It reopened files-42: adding `/local/` disabled the rule `/local/sdk/link.h`, and the excluded file could be sent. The rule `/data/*` instead of `/data/` excludes the link itself and avoids the bug.

**Test.** The expected failure `TestStalledMountBehindAnExcludedDirectoryDoesNotBlockTheScan`. The attempt fails `TestExclusionOfADirectoryKeepsRulesBelowItsExternalLinks` (internal/client/userfiles).

**Cost.** None.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
