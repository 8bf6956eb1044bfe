# failover-extends-client-silence: each failover restarted the wait for a silent client (J58)

Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With a failover every 12 s, a build outlived `--max-client-silence 20s` without end.

**Cause.** The absence was only in the coordinator's memory.

**Fix.** The build's record has the part of the timeout that has passed. A deadline on the wall clock was rejected, because an outage of the controllers would count against the client.

**Test.** `TestSilenceContinuesAcrossTrackers` (internal/control/presence).

**Cost.** One Raft command every 10 s at most for each absent client, or every tenth of a shorter timeout. A failover forgets that much, and a connection that had not timed out yet.
