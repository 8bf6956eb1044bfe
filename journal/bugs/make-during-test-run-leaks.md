# make-during-test-run-leaks: what plain Make builds during an invocation counts as observed
Ids: make-during-test-run-leaks. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** The next `allstop test` sent the derived program.

**Cause.** An invocation accounted for all changes during its life.

**Fix.** It accounts for none after a withheld file has been read while no command ran.

**Test.** `TestInvocationAccountsForNoFileAfterAReadOutsideItsCommands` (internal/client/exclusion).
