# operator-54: the build of `run` outlives a client that timed out without a controller majority
Ids: operator-54. Tier 3. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** Two of three controllers are down until `run` exits with code 3. After their return, the build still runs.

**Cause.** Only the client or its watchdog kills such a build. The client cannot reach a majority, and ends its watchdog when it exits.

**Fix.** One attempt was reverted. In 7b6f3661 the watchdog stayed behind for up to an hour, and killed the build when the pool answered. It kept the locks of its caller for that time ([recheck-16](recheck-16.md)), took the build's result from `allstop wait`, and did not cover a client that is killed during the outage. The pool would have to record that the build is attached, and cancel it once its client has been absent for long enough.

**Test.** The expected failures `TestBuildEndsWithAClientThatTimedOutWithoutAMajority` and `TestBuildEndsWithAClientThatWasKilledDuringAnOutage` (test/operations).

**Cost.** The build uses the pool until it ends, or until `allstop kill`.

**Fixed** as [absent-clients](../absent-clients.md) describes: `run` waits, its watchdog delivers the kill, and the pool cancels the build of a client that stays absent.
