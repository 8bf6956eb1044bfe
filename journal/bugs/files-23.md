# files-23: the target of an excluded link was sent if the link was outside the project
Ids: files-23. Tier 1. Status: impossible

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** The root had the rule `module/link.h`, where `module` led out of the project. Or a directory that only `-I` named had the rule, the link and its target.

**Cause.** The search for links covered neither directory.

**Fix.** The search of [operator-59](operator-59.md) covers both. It also covers the nested rules of named directories that the start of the build or a lookup finds. After such a lookup, the files below the rule are withheld until the next search.

**Test.** `TestRulesOutsideTheProjectApplyToLinkTargets`, `TestRulesThatALookupFindsApplyToLinkTargets`, and the expected failure `TestNestedRuleOfAnUnsearchedDirectoryAppliesToALinkTargetOutsideIt` (internal/client/userfiles).

**Cost.** A command whose lookup is the first to find such a rule runs on the client.

**End.** Impossible in general; the entry on [the rules of exclusion](../exclusion.md) has the two runs.

**Closed.** The entry limit is gone (`TestRuleBeyondManyEntriesOfANamedDirectoryIsFound`). The remainder is impossible, checked by an independent model.
