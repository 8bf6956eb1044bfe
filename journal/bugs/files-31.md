# files-31: a linked repository that excludes its link to the project excludes the whole project
Ids: files-31. Tier 3. Status: open

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** `project/library` leads to a sibling, whose `.allstopignore` names a link back to the project. All commands run on the client.

**Cause.** An exclusion covers the target of an excluded link, and since f8d2eb4e the search finds such links in linked directories.

**Fix.** None. Ignoring a link whose target contains the project would send files that the documented rule excludes. Removing the rule avoids it.

**Test.** `TestExcludedLinkFromALinkedRepositoryDoesNotExcludeTheProject` (internal/client/userfiles) is expected to fail.

**Cost.** None.

**End.** The behaviour stays, because [the rules of exclusion](../exclusion.md) require it.
