# operator-59: the target of an excluded link was sent if the directory with the rule was a link
Ids: operator-59. Tier 1. Status: partly fixed (open for a rule deeper in the linked directory, or behind a second link)

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** A node received a file although a linked directory excluded a link to it.

**Cause.** The search for links did not enter linked directories outside the project.

**Fix.** It enters each one that has an `.allstopignore` in or above it. A rule only in a subdirectory, or behind a further link, is still missed until a command visits the excluded link. That needs a search of all linked trees, which was not attempted for lack of time.

**Test.** `TestRulesOfALinkedDirectoryApplyToLinkTargets`; `TestRulesBelowALinkedDirectoryApplyToLinkTargets` is expected to fail (internal/client/userfiles).

**Cost.** Each search needs a `stat` for each link, and one more for each directory if the root has rules. The time was not measured.
