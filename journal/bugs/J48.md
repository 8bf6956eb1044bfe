# J48: a build whose event loop is blocked would hang for good

Tier 2. Status: open; suspected, and no such deadlock is known

**Found by** [reading](../declared-pool-history.md#slow-lookups-and-blocked-members).

**Symptom.** A controller probes only its reconciliation. After a deadlock in one coordinator's loop, that build would neither go on nor be killed until its controller restarts.

**Attempt.** No request or build hung in 2,400 schedules of the simulation with `--groups`, or in 36 faults of the fault suite. `TestGeneratedFramesNeitherCrashNorHangTheCoordinator` feeds the loop generated frames.

**Not built.** A watchdog cannot end a blocked goroutine, and a new term would meet the same input on each controller in turn.

**Test.** None can exist without an input that blocks the loop. One that blocks it from inside would only test that watchdog.
