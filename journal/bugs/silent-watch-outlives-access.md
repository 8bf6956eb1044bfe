# silent-watch-outlives-access: `wait` and `logs --follow` stay open after their user has lost access

Tier 3. Status: fixed

**Found by** a tester of 6d2c6a85.

**Symptom.** After `share --remove` or the revocation of a group, both commands stayed open while the build was silent. They got no further data.
While one controller was down or cut off, a revoked user's commands took the refusal for an outage, and `wait` and `logs --follow` waited for two hours.
A debugger that had lost its access answered further requests with "the build has ended".

**Cause.** `WatchBuild` checked the access only before each message. The client took a refusal as final only from all controllers. The adapter had one error for every terminated session.

**Fix.** `WatchBuild` also waits for the loss of its access, as a shell does. One authenticated controller's report that the client's current certificate is revoked is final, unless another serves the request.
The adapter says "the debug session has ended" unless it has seen the build's end.

**Test.** `TestFollowedLogEndsWithItsUsersAccess`, `TestRevokedUserIsRefusedWhileAControllerIsDown` and `TestUnsharedDebuggerIsNotToldThatTheBuildHasEnded` (test/security).

**Cost.** One goroutine for each watch, which checks the access after each change of the pool's state.
