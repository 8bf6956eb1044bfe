# chmod-after-new-rule-releases-output: a `chmod` of a newly excluded source releases its outputs
Ids: chmod-after-new-rule-releases-output. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** A program that was built before the rule reached a node.

**Cause.** The file counted as unwatched only since its change time.

**Fix.** It counts since its birth.

**Test.** `TestNewRuleWithholdsOutputsDespiteAChmodOfItsFile` (internal/client/exclusion).

**Cost.** A source that an editor has replaced since the build still counts from then on.
