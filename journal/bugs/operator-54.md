# operator-54: the build of `run` outlives a client that timed out without a controller majority
Ids: operator-54. Tier 3. Status: open

**Found by** an independent model that tested disks, drains and access.

**Symptom.** Two of three controllers are down until `run` exits with code 3. After their return, the build still runs.

**Cause.** Only the client or its watchdog kills such a build. The client cannot reach a majority, and ends its watchdog when it exits.

**Fix.** None was attempted. A watchdog that stays behind would have the same timeout of 30 s, or else run indefinitely for a pool that never returns. The pool would have to record that the build is attached, and cancel it once its client has been absent for long enough.

**Test.** The expected failure `TestBuildEndsWithAClientThatTimedOutWithoutAMajority` (test/operations).

**Cost.** The build uses the pool until it ends, or until `allstop kill`.
