# partitions-2: a failed or killed build lost its last log lines
Ids: partitions-2, core-21, core-28. Tier 1. Status: fixed

**Found by** independent models that tested partitions and the core.

**Symptom.** The last lines of a live node were missing, without a marker, if its link was down for 3 s, if another build filled that link, or if the node was replacing a backup.

**Cause.** An ending build waited at most 2 s for each owner's whole state, not at all for a silent owner or one between two generations, and recovers no shard.

**Fix.** For each shard whose state is missing, the coordinator asks the owner and the backups for the unsaved lines alone (`coordinator/last_lines.go`). A backup reads its copy of the event log without sealing it.
The lines are complete with the answer of the owner or of all backups. The coordinator waits up to 30 s for nodes that are not dead, and otherwise adds a line that says that lines may be missing.
Lines that no node can store now stay in the build's record, up to 2 MiB, followed by such a notice.

**Test.** `TestEndingBuildGetsLinesFromBackups`, `TestLogSaysThatLinesMayBeMissing` (test/operations).

**Cost.** Only a build that lacks a shard's state waits longer: for one round trip if its backups answer, and at most 30 s.

**Rejected.** A longer timeout: it does not cover a node between generations, or a link that is down for more than 4 s. Recovering the shard: its node would leave the cut and the list of nodes whose commands are unconfirmed.
