# pool-7: stopped nodes kept restored controllers from serving
Ids: pool-7. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of the pool.

**Symptom.** Four nodes refused restored controllers. All were stopped and two were started again, but requests still failed with "restart all nodes".

**Cause.** The fix of [recheck-3](recheck-3.md) counted the refusal of a node until that node restarted.

**Fix.** A refusal that the node has not repeated for 15 s no longer counts against the nodes that have accepted the state. At least one node must still accept it.

**Test.** `TestStoppedNodesDoNotBlockRestoredControllers` (test/operations).

**Cost.** A refusing node that is paused or partitioned for 15 s counts as stopped.
