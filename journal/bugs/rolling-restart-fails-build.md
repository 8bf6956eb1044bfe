# rolling-restart-fails-build: a rolling restart during an election failed a build

Tier 2. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** A restarted group answered 200, and the next one exited without a handover.

**Cause.** `/healthz` of a node succeeded before its registration was committed, and only registered nodes count as successors.

**Fix.** It requires that the pool lists this incarnation.

**Test.** `TestNodeIsReadyOnlyOnceItIsRegistered` (internal/net/membership).

**Cost.** None measured.
