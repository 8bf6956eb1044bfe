# make-output-leaks-through-test: a test sends what Make has built from an excluded source
Ids: make-output-leaks-through-test. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `allstop make` stayed local, and the next `allstop test` sent the program to a node.

**Cause.** The local Make left no record, and only Ninja's outputs counted as generated.

**Fix.** In a project with a rule, Make is a tracked local command, also without a pool. What plain `make` writes into a separate build directory is withheld: see [one decision for each file](../exclusion-by-real-path.md).

**Test.** `TestNoFrontEndSendsWhatAnotherHasDerived` (test/exclusion). `TestCopyInTheSourcesIsWithheldAfterMakeOrAHook` (test/exclusion).

**Cost.** Such a Make is a child of the client, instead of replacing it.
