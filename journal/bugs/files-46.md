# files-46: an excluded tree above the entry limit lost all of its links
Ids: files-46. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** An excluded SDK with 100,001 other links excluded a link in its top directory. A node received the target of that link.

**Cause.** Once the listing had exceeded the limit, no link was resolved, not even those already listed.

**Fix.** Each listed link is resolved. Links in directories beyond the limit remain a case of files-32.

**Test.** `TestListedLinkOfAnExcludedTreeAboveTheEntryLimitExcludesItsTarget` (internal/client/userfiles).

**Cost.** Those links are resolved once in a build. The reproduction took 10 s, with its setup.
