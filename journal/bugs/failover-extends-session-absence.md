# failover-extends-session-absence: each failover restarted the timeout of an absent debug session

Ids: failover-extends-session-absence. Tier 3. Status: fixed

**Found by** a tester, who killed an adapter with its watchdog at a breakpoint, and then the coordinator twice.

**Symptom.** With `--max-client-silence 15s`, the dead session still held the stop after 32 s.

**Cause.** [The fix for a build's client](failover-extends-client-silence.md) left out debug sessions, whose absence was only in the coordinator's memory.

**Fix.** The debug state has the absence of each session.

**Test.** `TestSuccessorContinuesTheTimeoutOfAnAbsentSession` (internal/control/debugserver).

**Cost.** One save of the debug state every 10 s for an absent session, or every tenth of a shorter timeout. Older releases ignore the field.
