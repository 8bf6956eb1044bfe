# operator-55: `trace -o` and `--html` truncated an existing file on a full disk
Ids: operator-55. Tier 3. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** The command reported the error, but the previous file was lost.

**Cause.** Both opened the file with `O_TRUNC`.

**Fix.** `writeOutputFile` allocates the space before it overwrites the file. Its first version renamed a temporary file, which caused [operator-58](operator-58.md) and [operator-60](operator-60.md) to -62. `--junit` is unchanged, since it empties its file at the start on purpose.

**Test.** `TestReportThatDoesNotFitKeepsThePreviousFile` (internal/cli).

**Cost.** The disk needs room for both versions. `trace -o` holds the timeline in memory.
