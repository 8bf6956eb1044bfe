# files-53: an excluded tree above the entry limit made the search drop links and its error
Ids: files-53. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A project had the rules `/local/` and `/local/sdk/link.h`, and the SDK excluded its link to a data set with an `.allstopignore` and 100,001 links. A node received the target of `link.h`.

**Cause.** An excluded tree that exceeded the limit triggered the second pass of `ScanRoots` ([files-35](files-35.md)). That pass skipped `local/sdk` as an excluded tree without an `.allstopignore`, so it reached neither `link.h` nor the data set, and ended without an error.

**Fix.** `scanExcludedTrees` prevents the second pass when an excluded tree exceeds the limit, so the error remains and no file is sent.

**Test.** `TestExcludedTreeAboveTheEntryLimitKeepsTheLinksOfOtherTrees` (internal/client/userfiles).

**Cost.** All commands of such a project run on the client.

**End.** Withdrawn by [the rules of exclusion](../exclusion.md): rules and links in an excluded directory no longer count. [Restored](link-in-excluded-directory-is-sent.md) since.
