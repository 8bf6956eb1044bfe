# edited-logpoint-loses-messages: a new coordinator drops the late messages of an earlier logpoint

Ids: edited-logpoint-loses-messages. Tier 1. Status: partly fixed (not for a removed logpoint)

**Found by** a tester, who edited a logpoint while a node's packets were lost, and then killed the coordinator while that node was paused.

**Symptom.** Eight messages from before the edit never reached the debugger, without a notice.

**Cause.** A session gets only the messages of its own logpoints. The coordinator kept the ids of their earlier forms in memory, and its successor knew only the present ones.

**Fix.** The successor also takes the ids from the saved earlier forms.

**Open.** A removed logpoint has no saved form. The client could send its ids when it attaches again, but it holds their lock during a request that may itself wait for that attach; this was not tried.
With frequent edits and single faults, 2 of 6 builds of the same tester lacked one or two messages before this fix. That cause is not established.

**Test.** `TestLateMessageOfAnEditedLogpointSurvivesAFailover` (internal/control/debugserver). `TestLateMessageOfARemovedLogpointSurvivesAFailover` is an expected failure.

**Cost.** None.
