# drain-hangs-build-with-full-backup: a full backup froze a shard for good during a drain

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** While a drain waited for a command, another node's disk filled. The shard then froze, the build and the drain hung, and `ps` showed no reason.

**Cause.** The successor's backups were replaced only if they were dead or draining, and a handover had no deadline.

**Fix.** They follow the rule of every other log. A successor that cannot get the state or start its log for 15 s tells the coordinator, which abandons the handover and lets the shard run. Each further attempt may take twice as long, since the transfer may only be slow; `ps` shows that wait.

**Test.** `TestHandoverReplacesABackupWithAFullDisk`, `TestOverdueHandoverIsAbandonedAndGetsLongerNextTime` (internal/control/coordinator). The successor's report has no test of its own.

**Cost.** None measured.
