# listing-hangs-test-on-node: a test loops forever in getdents64
Ids: listing-hangs-test-on-node. Tier 2. Status: fixed

**Found by** a tester of this round.

**Symptom.** A test that lists a directory on a node never ends. The continuation of short transfers had introduced this; no release has it.

**Cause.** The agent answers a test's `getdents64` at a ptrace stop. The tracer took that answer for a short one and continued it, and the answer to the continuation was never delivered.

**Fix.** A command whose listings the agent answers gets no continuation of them. Their size is the agent's choice anyway.

**Test.** `TestListingWithALargeBufferEndsOnANode` (test/suites).
