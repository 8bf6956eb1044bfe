# clock-1: one controller with a wrong clock deletes synced artifacts

Ids: clock-1. Tier 1. Status: fixed

**Found by** a model that settled the contradictions of [K37](K37.md): the guarantees do not depend on clocks, but expiry went by one machine's clock.

**Symptom.** If the Raft leader's clock is ahead by the retention time, all ended builds expire at once, with their logs and synced artifacts. Certificates last a year, so they do not prevent that. If a coordinator's clock is behind, its builds expire early.

**Cause.** `planExpiry` used the leader's clock, and compared it with an end time from the coordinator's clock.

**Fix.** Controllers send their wall time in their Raft status. Expiry uses a time that a majority of the clocks has reached. A command is stamped with a time that a majority has not passed, and retention counts from the later of that stamp and the build's end time.
A controller that replays the log of an earlier release can keep a build that the others have expired until the next expiry, if the last expiry fell between those two times.

**Test.** `TestBuildExpiresOnlyByAMajorityOfClocks` and `TestRetentionIgnoresAnEndTimeFromAClockThatIsBehind` fail without the fix; `TestTimeBoundsIgnoreAMinorityOfClocks`. The controllers of the first run in one process with injected clocks, because Linux has no wall clock for each process.

**Cost.** About 8 bytes in each Raft status.
