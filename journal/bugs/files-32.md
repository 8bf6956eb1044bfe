# files-32: excluding a directory disabled the rules for the links in it
Ids: files-32. Tier 1. Status: partly fixed (open for a link that the search of an excluded tree outside the project misses)

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** `sdk/.allstopignore` excluded a link to a file of the project. Once the project also excluded its link to `sdk`, a node received that file.

**Cause.** The search did not follow an excluded link, and no rule was applied to a link in an excluded directory.

**Fix.** The search enters each excluded tree last, with its own limit of 100,000 entries. A rule that matches a link in an excluded directory excludes its target, unless it is a wildcard for the whole directory. Exceeding that limit, or a directory that cannot be listed, is no error there, since excluding such a tree is the documented way to use the pool. For the same reason, a tree that exceeds the limit or has no `.allstopignore` is searched only once in a build.

**Test.** `TestRuleForALinkInAnExcludedDirectoryAppliesToItsTarget`, and the expected failure `TestRuleBeyondTheEntryLimitOfAnExcludedTreeAppliesToALinkTarget` (internal/client/userfiles).

**Cost.** One search of each excluded tree in each build, or before each command if it has rules. The time was not measured.
