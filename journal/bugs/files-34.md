# files-34: a directory that cannot be listed keeps a project without rules off the pool
Ids: files-34. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With one unused directory of mode 0711, all commands ran on the client and their output was withheld. Tests in progress on nodes ran again, with a false reason about a forbidden write.

**Cause.** An incomplete search counts as a rule that may exclude any file. The check of writes used the same condition.

**Fix.** An incomplete search no longer rejects writes. It also records the excluded links that it has found, which were forgotten if a command removed them before the next complete search.

A draft that ignored such a directory until some rule is known was dropped. It would send the target of a link that a nested rule below the directory excludes, which is worse than the fallback. `TestNestedRuleOfAnUnlistableDirectoryAppliesToALinkTargetOutsideIt` covers that case. For the same reason, debuggers get no sources while a search is incomplete.

**Test.** `TestUnlistableDirectoryDoesNotRejectWrites`, `TestIncompleteLinkScanRecordsExcludedLinks`, and the expected failure `TestUnlistableDirectoryDoesNotWithholdAProjectWithoutRules` (internal/client/userfiles).

**Cost.** None.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
