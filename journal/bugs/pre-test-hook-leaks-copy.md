# pre-test-hook-leaks-copy: a test reads a hook's copy on a node
Ids: pre-test-hook-leaks-copy. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** What `CTEST_CUSTOM_PRE_TEST` derived from an excluded file reached a node.

**Cause.** The listing and both hooks ran outside the tracker.

**Fix.** They are local commands of it.

**Test.** `TestCopyInTheSourcesIsWithheldAfterMakeOrAHook` (test/exclusion).

**Cost.** `allstop test` walks the project once more.
