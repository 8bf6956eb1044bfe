# test-log-leaks-excluded-text: the log of plain `ctest` is uploaded
Ids: test-log-leaks-excluded-text. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** `LastTest.log`, with the text of an excluded file, was in a workspace.

**Cause.** The directories of logs were exempt, so that they got no watch.

**Fix.** They are withheld without a watch.

**Test.** `TestNoLaterChangeClearsWhatMakeHasBuilt` (internal/client/exclusion).
