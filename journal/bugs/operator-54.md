# operator-54: the build of `run` outlives a client that timed out without a controller majority
Ids: operator-54. Tier 3. Status: partly fixed (not after an outage of more than an hour, or if the client is killed during the outage)

**Found by** an independent model that tested disks, drains and access.

**Symptom.** Two of three controllers are down until `run` exits with code 3. After their return, the build still runs.

**Cause.** Only the client or its watchdog kills such a build. The client cannot reach a majority, and ends its watchdog when it exits.

**Fix.** A `run` that gives up on an unavailable pool leaves its watchdog behind, and says so. The watchdog kills the build when the pool answers. It first compares the time of submission, because a recreated pool can have another build with that id.

**Open.** The watchdog gives up after an hour, or when the client's configuration file is removed, so that it does not run forever for a pool that never returns. That of a client which is killed during the outage gives up after at most 30 s, as before. To cover these cases the pool would have to cancel a build whose client is absent, but it cannot tell that from a suspended client.

**Test.** `TestBuildEndsWithAClientThatTimedOutWithoutAMajority`, and the expected failure `TestBuildEndsWithAClientThatWasKilledDuringAnOutage` (test/operations).

**Cost.** One process stays on the client's machine for up to an hour. `allstop wait` can no longer get the result of such a build.
