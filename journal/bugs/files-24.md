# files-24: the first job ignored a rule whose path passed through three links
Ids: files-24. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** `d3/next/next/next/key.h` was excluded, and a node received it as `d0/key.h`.

**Cause.** Each search carried a rule through only one more link.

**Fix.** The search repeats until no alias changes.

**Test.** `TestRulesOutsideTheProjectApplyToLinkTargets` (internal/client/userfiles).

**Cost.** It is part of the measurement in [operator-59](operator-59.md).
