# files-46: an excluded tree above the entry limit lost all of its links
Ids: files-46. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** An excluded SDK with 100,001 other links excluded a link in its top directory. A node received the target of that link.

**Cause.** Once the listing had exceeded the limit, no link was resolved, not even those already listed.

**Fix.** The scan fails, so no file is sent. A first fix resolved the listed links, and still missed those beyond the limit.

**Test.** `TestListedLinkOfAnExcludedTreeAboveTheEntryLimitExcludesItsTarget` (internal/client/userfiles).

**Cost.** All commands of such a build run on the client, which reopens a part of [files-35](files-35.md).
