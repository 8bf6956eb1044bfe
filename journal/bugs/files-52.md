# files-52: an unlistable directory behind an excluded directory keeps all commands off the pool
Ids: files-52. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With the rule `/data/`, a directory of mode 0711 in `data`, or behind the unused link `data/shared`, keeps all commands on the client. b6c9d710 uses the pool. It is a case of files-34.

**Cause.** Behind a link, as in files-48. Inside the project, the directory may hide a rule for a link (files-45).

**Fix.** None. The attempt for files-48 reopened files-42. For a link, the rule `/data/*` instead of `/data/` avoids the bug.

**Test.** The expected failure `TestUnlistableDirectoryBehindAnExcludedDirectoryDoesNotWithholdTheProject` (internal/client/userfiles).

**Cost.** None.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
