# core-3: a confirmed restart was lost in a crash or a drain

Ids: core-3, core-16, storage-4, debugger-3. Tier 1. Status: fixed

**Found by** independent models that tested stops, artifacts and the debugger.

**Symptom.** `allstop restart` succeeded in a stop, the node then died or was drained, and the build ended with the old result.

**Cause.** The request was a flag in the node's memory until the resume.

**Fix.** It is a record of the event log (`ThreadImage.is_restart_requested`), and the node answers once that is committed. The rewind for the new attempt clears it.

**Test.** `TestConfirmedRestartSurvivesItsNode`.

**Cost.** `restart` waits for one commit, and so fails after 5 s if the node cannot reach a backup.
