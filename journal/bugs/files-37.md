# files-37: a flag that named the project's parent let another checkout exclude the project
Ids: files-37. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With `-fdebug-prefix-map=$HOME/src=/src`, all edges ran on the client, because `~/src/other` excluded its link to the project.

**Cause.** The search below named directories found that rule, and applied it to the link's target.

**Fix.** None. An exemption for links to a root or above it was undone, because it sent excluded files ([files-41](files-41.md)). Before commands run, the client cannot tell an unused checkout from one whose headers they include. Removing the rule avoids the bug.

**Test.** `TestExcludedLinkFromAnUnusedCheckoutDoesNotExcludeTheProject` (internal/client/userfiles) is expected to fail.

**Cost.** None.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
