# operator-27: An open debugger resumes a build after its user's access has been taken away

Ids: operator-27. Tier 1. Status: open

**Found by** an independent model that tested the operator's tools.

**Symptom.** For up to 3 s after `share --remove` or `credentials revoke` has returned, that user's open debugger can still resume the build if its coordinator is cut off from the other controllers.

**Trigger.** bob's `debug --attach` is open on alice's paused build. The coordinator's controller is cut off from the other two. `share b-1 bob --remove`, or `credentials revoke user bob`, returns through the leader. bob then types `continue`.

**Cause** (from reading d0559017, not confirmed). `controller/access.go`, `routeBuild` authorizes with the local state, on purpose, and `ShareBuild` and `RevokeCredential` return without waiting for the coordinator to apply them or lose its lease. By the code, evaluation, `restart` and breakpoints pass too.

**Fix.** None. Nobody has attempted one yet.

**Test.** `TestUnsharedSessionCannotResumeThroughAnIsolatedCoordinator`, an expected failure. It uses `AllowFailure`, because the bug shows only while the coordinator's lease lasts.
