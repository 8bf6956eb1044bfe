# J53: `wait` may return while the nodes still kill the build's commands

Tier 3. Status: fixed before e8326789

**Found by** [16 of 160 late clients](../test-reliability.md) of an older commit, which got the end from Raft.

**Fix.** A request that reports the end waits for the coordinator, or asks the nodes itself if that has failed (`internal/control/controller/build_end.go`).
At e8326789, a tester's late `wait` outlasted a node that stalled for 1.5 s in 3 of 3 runs.

**Test.** `TestWaitOutlastsCommandsIfTheCoordinatorFailsAfterRecordingTheEnd` (internal/control/controller).
