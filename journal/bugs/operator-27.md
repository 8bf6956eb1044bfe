# operator-27: An open debugger resumes a build after its user's access has been taken away

Ids: operator-27. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** For up to 3 s after `share --remove` or `credentials revoke` has returned, that user's open debugger can still resume the build if its coordinator is cut off from the other controllers.

**Trigger.** bob's `debug --attach` is open on alice's paused build. The coordinator's controller is cut off from the other two. `share b-1 bob --remove`, or `credentials revoke user bob`, returns through the leader. bob then types `continue`.

**Cause.** `routeBuild` authorizes with the local state, to keep Raft off the path of a stop. `ShareBuild` and `RevokeCredential` returned without waiting for the coordinator to apply them or lose its lease.

**Fix.** Both now return once each other controller has synchronized its state, or the 3 s of a lease have passed. That includes a controller that was removed within the last lease.
Every authorization with the local state, also for each message of a stream, checks the lease against the clock, so a suspended controller serves nothing when it continues. It also checks revocations, which closed connections only asynchronously.

**Test.** `TestUnsharedSessionCannotResumeThroughAnIsolatedCoordinator` and `TestRevokedSessionCannotResumeThroughAnIsolatedCoordinator` (test/operations).

**Cost.** `share --remove` and `credentials revoke` take one more round trip, and 3 s while a controller is down or cut off.
