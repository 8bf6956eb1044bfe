# flaky-crash-counts-as-passed: a refused confirmation hides a crash

Ids: flaky-crash-counts-as-passed. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A test crashed once on a node, and passed on the client, where it left a file in `TMPDIR`. The suite exited with 0 and said "passed only on this machine".

**Cause** The confirmation was refused because of that file, and the refusal counted as a second failure on a node.

**Fix** The confirmation finds those temporary paths absent that the first run found absent. Only a confirmation that fails refutes the first failure. After any other, the failure stands, and the result names the refusal.

The second rule alone was tried first. It failed `TestRandomSuiteSeesTheMachineOfItsUser`, whose tests leave such files and always fail on nodes.

**Test** `TestConfirmationDoesNotSeeWhatTheLocalRunHasLeftInTheTemporaryDirectory`, `TestRefusedConfirmationRefutesNoFailure`, `TestVerdictOfRuns`.

**Cost** A test that always fails on nodes, and whose local run makes the confirmation need the client in another way, now fails.
