# pool-13: `controllers remove` exited with 3 after it had succeeded
Ids: pool-13. Tier 3. Status: fixed

**Found by** an independent model that tested the changes of a pool's controllers.

**Symptom.** A client that listed only the removed controller retried for 30 s and exited with 3.

**Cause.** The removal waits until the remaining controllers have it on disk. By then the removed one is no longer ready, and has closed its clients' connections. The client had no other address at which to repeat the request.

**Fix.** The command already lists the members first, and now adds their addresses to those that it fails over to. They must show the same pool id.

**Test.** `TestClientRemovesTheOnlyControllerInItsConfiguration` (test/operations).

**Cost.** None. A client that can reach none of the remaining controllers still exits with 3, since the pool is then unavailable to it.

**Rejected.** Keeping the connection open: a controller that is not ready would not hear of a revocation.

**Wrong guess.** That the removed controller's wait for the others' disks failed.
