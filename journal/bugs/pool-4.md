# pool-4: a restore reused build ids if the first node had not seen the lost builds
Ids: pool-4. Tier 1. Status: partly fixed (an id is reused if no node that saw it starts in time)

**Found by** an independent model that tested the fix for [operator-4](operator-4.md).

**Symptom.** Two nodes that had been off since before the backup started first, and a new build got the id of a lost one.

**Cause.** One session with any node confirmed the pool's last build id.

**Fix.** A controller that starts allocates no id until each registered node has connected or is unreachable, and a majority has connected with some knowledge of builds. After 15 s one node suffices, so that a pool that has lost most of its nodes still works.
The steps for a restore now start the nodes first.

**Test.** `TestRestoredPoolWaitsForNodesThatKnowTheLostBuilds` (test/operations).

**Cost.** A restarted controller leaves submissions to the others for 2 s if a node is down, and for 15 s if most are.

**Left.** A restored state looks like any other, so only a node can tell of a lost id. `TestRestoreWithoutAnyInformedNodeReusesNoID` shows it. The new build gives its own result.
No fix is possible while ids count from `b-1`: all running members have exactly the state from which they once allocated the lost id. Waiting for every node would let one dead node block all builds, and would not help if the nodes are restored too.
