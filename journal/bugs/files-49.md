# files-49: a link in an excluded directory excluded public files
Ids: files-49. Tier 3. Status: required by the rules of exclusion. Its fix went with [the leak that they had allowed](link-in-excluded-directory-is-sent.md).

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With the rules `node_modules/`, `config.h` and `!/packages/addon/config.h`, the link `node_modules/addon` kept a compilation on the client. With `/.venv/` and `*.a`, a link from `.venv` to an SDK keeps the link step there.

**Cause.** Since the fix of files-42, all rules applied to the target of each such link, without the negations for its own path.

**Fix.** A rule that applies equally to the own path of the target is left out of the alias. For a target outside the directory of the rule it stays: the rule matches the path through the link, and excluding a directory above the link must not disable it (files-42).

**Test.** No expected failure can exist, because `TestLinkInAnExcludedDirectoryCountsAsElsewhere` and `TestLinkInAnExcludedDirectoryExcludesALibraryOnlyByAnotherRule` (internal/client/userfiles) must assert the opposite.

**Cost.** A link for which rules remain is resolved twice in a pass.

**End.** Without the rule for the outer directory, the other rule withholds the link's target. Sending it with both would let an added rule release a file, which [the manual](../../docs/security.md#excluded-files) rules out.
