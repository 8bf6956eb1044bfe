# files-50: an excluded node_modules slowed each command with the number of rules
Ids: files-50. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** With about 4,000 links in an excluded pnpm layout and 121 rules, 32 trivial edges took 27 to 30 s, and 5 to 6 s at b6c9d710.

**Cause.** Before each command, all rules were rebased for each link and compared by reflection with those of its target.

**Fix.** Rules that the target inherits, or that cannot match below the link, are left out. Rules are compared without reflection, and a match ends at the first token that fails. The build takes 11 s (two runs on 3 cores). Each link is still resolved and matched against each rule before each command.

**Test.** `TestLinkInAnExcludedDirectoryAddsNoAliasForInheritedRules`, and the expected failure `TestScanCostOfAnExcludedDirectoryIsIndependentOfTheRuleCount` (internal/client/userfiles).

**Cost.** See files-49.

**End.** Fixed by [the rules of exclusion](../exclusion.md); that entry names the test.
