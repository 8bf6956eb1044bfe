# edited-logpoint-loses-messages: a new coordinator drops the late messages of an earlier logpoint

Ids: edited-logpoint-loses-messages. Tier 1. Status: fixed

**Found by** a tester, who edited a logpoint while a node's packets were lost, and then killed the coordinator while that node was paused.

**Symptom.** Eight messages from before the edit never reached the debugger, without a notice. A removal of the logpoint had the same effect.
With frequent edits and single faults, 2 of 6 builds of the same tester lacked one or two messages.

**Cause.** A session gets only the messages of its own logpoints. The coordinator kept the ids of the edited and removed ones in memory, and its successor knew only the present ones.

**Fix.** The saved session has those ids, up to the last 8,192. A first fix took them from the earlier forms, which a removed logpoint lacks.
Letting the client send them was rejected: the successor would have to trust them, and would discard a local process's message before the client had returned.

**The loss under load** has not recurred since the first fix, so it probably had this cause too. The tester's load gave:

| Version | Faults | Builds | Messages | Missing |
|---|---|---|---|---|
| c772aebc, without a fix | 31 failovers | 3 | 5,880 | 1 |
| 69b156c4, with the first fix | 30 failovers | 4 | 7,840 | 0 |
| With this fix | 10 failovers, 40 faults of nodes | 7 | 13,720 | 0 |

**Test.** `TestLateMessageOfAnEditedLogpointSurvivesAFailover` and `TestLateMessageOfARemovedLogpointSurvivesAFailover` (internal/control/debugserver).
The tester's script, with a removal in place of the edit, lacked eight messages in 2 of 2 runs before this fix, and none in 2 of 2 with it.

**Cost.** One to three bytes of debug state for each edit or removal of a logpoint. Older releases ignore the field.
