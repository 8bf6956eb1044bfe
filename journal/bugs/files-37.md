# files-37: a flag that named the project's parent let another checkout exclude the project
Ids: files-37. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With `-fdebug-prefix-map=$HOME/src=/src`, all edges ran on the client, because `~/src/other` excluded its link to the project.

**Cause.** The search below named directories found that rule, and applied it to the link's target.

**Fix.** The search does not exclude a whole root for a link that it reaches only below a named directory without rules, or in an excluded tree. Rules for paths below the link still apply, and so does the exclusion once a command looks up the link. [files-31](files-31.md) is unchanged.

**Test.** `TestExcludedLinkFromAnUnusedCheckoutDoesNotExcludeTheProject` (internal/client/userfiles).

**Cost.** None.
