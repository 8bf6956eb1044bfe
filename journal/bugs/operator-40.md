# operator-40: `cluster up` failed after the revocation or removal of a member
Ids: operator-40. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** It exited with code 3 after 90 s, and stopped the healthy members.

**Cause.** It waited for every member in `cluster.json`.

**Fix.** It asks a controller with a quorum about a member that it has waited for, and goes on without one that is revoked, or a controller that is removed. That process still runs, so a controller can be added again.

**Test.** `TestClusterStartsWithRevokedAndRemovedMembers` (test/operations).

**Cost.** Such a cluster takes 3 s to start.
