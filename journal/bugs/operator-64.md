# operator-64: running nodes accepted rolled-back controllers, and a log lost most of its lines

Ids: operator-64. Tier 1. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** The controllers' file systems were rolled back by 4 s during one long build. It succeeded with 40 of 200 lines and no notice, and the removal of a share was undone.

**Cause.** A node knew only the index of the last command that changed its view, which updates of builds and shares do not. The new coordinator then waited for lines that the shard had discarded, and dropped all later ones.

**Fix.** Heartbeats carry the index of the last applied command and the id of the last marker. A node adopts the index only if its view ends with that marker, so a restart or a lagging follower cannot look like a rollback. Advancing the view for every command would have sent each log save to all nodes. The whole state of a shard also says how many lines it has discarded, and a notice replaces those that the log lacks.

**Test.** `TestRunningNodesRefuseRollbackWithinOneBuild` (test/operations), `TestHeartbeatsRevealARollbackButNoRestartOrLag` (internal/net/membership), `TestNoticeReplacesLinesThatARollbackHasLost` (internal/control/coordinator). With the heartbeat's index disabled, the original case gave 160 lines and a notice for 40.

**Cost.** About 13 bytes in each heartbeat. `pool.json` still has the view's index, so it is written no more often.

**Limit.** No node knows of a rollback that loses only commands from after its last heartbeat. The log then has the notice, but the trace does not mark the spans that those commands saved.
