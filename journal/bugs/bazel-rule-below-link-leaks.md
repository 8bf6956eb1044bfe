# bazel-rule-below-link-leaks: `allstop bazel` misses a rule below a link
Ids: bazel-rule-below-link-leaks. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `third_party` as a link, the file that `third_party/sdk/.allstopignore` excludes was stored on a node.

**Cause.** The search looked only in and above a link's target.

**Fix.** It continues below all targets, except those of Bazel's own `bazel-*` links.

**Test.** `TestRuleBelowAChainOfLinksIsFound` (internal/store/workspace).
