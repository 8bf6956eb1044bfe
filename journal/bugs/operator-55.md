# operator-55: `trace -o` and `--html` truncated an existing file on a full disk
Ids: operator-55. Tier 3. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** The command reported the error, but the previous file was lost.

**Cause.** Both opened the file with `O_TRUNC`.

**Fix.** `writeOutputFile` renames a temporary file over a regular file or the target of a link, and keeps its mode. What a rename cannot replace is still written in place. `--junit` is unchanged, since it empties its file at the start on purpose.

**Test.** `TestReportThatDoesNotFitKeepsThePreviousFile` (internal/cli).

**Cost.** The disk needs room for both versions, and other hard links keep the previous one. `trace -o` holds the timeline in memory.
