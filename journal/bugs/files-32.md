# files-32: excluding a directory disabled the rules for the links in it
Ids: files-32. Tier 1. Status: impossible

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** `sdk/.allstopignore` excluded a link to a file of the project. Once the project also excluded its link to `sdk`, a node received that file.

**Cause.** The search did not follow an excluded link, and no rule was applied to a link in an excluded directory.

**Fix.** The search enters each excluded tree last, with its own limit of 100,000 entries. A rule that matches a link in an excluded directory excludes its target, unless it is a wildcard for the whole directory. Above that limit no file is sent; a first version went on, and so could send more than before these fixes. A directory that cannot be listed is no error there, since excluding such a tree is the documented way to use the pool. Since [files-38](files-38.md) and [files-39](files-39.md), a tree is searched only once in a build, and only if an `.allstopignore` is in or above its top directory. A link in any other excluded tree, or one that is created later, is missed.

**Test.** `TestRuleForALinkInAnExcludedDirectoryAppliesToItsTarget`, `TestRuleBeyondTheEntryLimitOfAnExcludedTreeAppliesToALinkTarget`, and the expected failure `TestRuleForALinkInAnUnsearchedExcludedTreeAppliesToItsTarget` (internal/client/userfiles).

**Cost.** One search of each such tree in each build.

**End.** Impossible in general; the entry on [the rules of exclusion](../exclusion.md) has the two runs.

**Closed.** Impossible below an unlistable directory, and otherwise settled by the rule that links in an excluded directory do not count; checked by an independent model.
