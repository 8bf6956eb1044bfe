# files-25: a command could remove rules before the client had read them
Ids: files-25. Tier 1. Status: impossible

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** An edge rewrote the `.allstopignore` of a directory that only `-I` named, or the regeneration of the manifest removed that of the project. The excluded header reached a node.

**Cause.** The client kept only the rules that it had read. It read those of the project after the regeneration, and those of a named directory with its first job. Once no `.allstopignore` was left, the kept rules were also not applied to new links.

**Fix.** Before the first command, and before each regeneration, the client reads the rules of the project and those above and below the paths that command lines, `rspfile_content` and variables name. The search below them ends after 50,000 entries, because a flag may name a tree of any size. Unlike for links, the rest is not withheld, since that would keep the edges of every large SDK on the client. A path that only a script or an `@file` names, or that is relative to a `cd`, is still first read by its job.

**Test.** `TestRulesThatAnEdgeRemovesBeforeTheirFirstUseStillApply` (test/ninjapool); `TestRemovedRuleAppliesToALaterLink`, and the expected failure `TestRemovedRuleOfAnUnsearchedDirectoryStillApplies` (internal/client/userfiles).

**Cost.** Time until a first edge has failed, on 3 cores of a loaded host, three runs each, before and after the fix: with one compilation 0.09 to 0.10 and 0.09 to 0.11 s; with 20,000 compilations of 31 `-I` flags 0.21 to 0.35 and 0.38 to 0.49 s; with one that names a tree of links above the limit 0.09 to 0.11 and 0.42 to 0.84 s.

**End.** Impossible in general; the entry on [the rules of exclusion](../exclusion.md) has the two runs.

**Closed.** The entry limit is gone (`TestRuleBeyondManyEntriesOfANamedDirectoryIsFound`). The remainder is impossible, checked by an independent model.
