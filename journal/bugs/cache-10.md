# cache-10: a removed user's breakpoint still stopped the build
Ids: cache-10. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and its security.

**Symptom.** After `share --remove` or `credentials revoke`, the user's breakpoint stopped the build, which stayed stopped.

**Cause.** Access was checked only when a session's stream sent an event, and the session then waited five minutes for a reconnection.

**Fix.** A session records the role and serial number of its user's certificate. Four times a second, the coordinator ends the sessions that are no longer authorized, as if they had expired.

**Test.** `TestSessionEndsWithItsUsersAccess` (controller).

**Wrong guess.** The first version also ended the launching session, which has no certificate until it attaches. The simulation found that.

**Cost.** None measured. A breakpoint that is hit within 250 ms of the removal stops the build until that check.
