# node-replacement-loses-synced-artifacts: replacing nodes during an election lost synced artifacts

Tier 1. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** New nodes answered 200, the old ones then found no successors and exited, and their artifacts were lost.

**Cause.** `/healthz` of a node succeeded before its registration was committed, and only registered nodes count as successors.

**Fix.** It requires that the pool lists this incarnation.

**Test.** `TestNodeIsReadyOnlyOnceItIsRegistered` (internal/net/membership).

**Cost.** None measured.
