# operator-19: a revoked user kept a shell on a controller without a quorum
Ids: operator-19. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A shell through a controller that was cut off from the others outlived `credentials revoke` and `share --remove`.

**Cause.** Streams that need no coordinator checked access against the local state, however old.

**Fix.** A controller that ceases to be ready closes the connections of all users. Every new request that needs no coordinator begins with a read through a quorum.

**Test.** `TestUsersStreamsEndWithTheQuorum` (controller).

**Cost.** Shells and GDB sessions end when their controller has had no quorum for 3 s. Until then a revoked one still works.
