# bazel-restart-fails-action-with-property: a restart fails an action with a property

Ids: bazel-restart-fails-action-with-property. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** After a debugger's `restart`, the build ended with exit code 34.

**Cause** A restart was a fallback to the client, which such an action cannot take.

**Fix** The client refreshes the nodes' facts, and runs the action on a node again. A node also waits for the end of a shortage for such an action, as for a test with labels.

**Test** `TestRestartedActionWithAPropertyRunsOnANodeAgain`.

**Cost** None.
