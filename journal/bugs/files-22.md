# files-22: a diagnostic that quoted an excluded file reached the pool while the `.allstopignore` was absent
Ids: files-22. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** An edge removed the rules. A compilation still ran on the client, but its warning, with a line of the excluded header, was stored on all members.

**Cause.** The output policy first searched for rules at the first output.

**Fix.** It also withholds output once the file server has found a rule. That server searches before the first command.

**Test.** `TestRulesThatAnEdgeRemovesBeforeTheirFirstUseStillApply` (test/ninjapool).

**Cost.** A rule in a directory that any command names withholds the output of all commands on the client.
