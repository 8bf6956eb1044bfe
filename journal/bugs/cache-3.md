# cache-3: files that `.allstopignore` excludes were sent on five paths

Ids: cache-3, cache-4, cache-6, cache-11, cache-17. Tier 1. Status: fixed

**Found by** an independent model that tested the cache and access to files.

**Symptom** Excluded files reached the pool: in a directory with an output, in the build directory, behind a link, as sources of a local native stack, and as Ninja files or test definitions.

**Cause** The policy exempted outputs, their ancestors and the build directory, and knew only paths without links. Stack sources and the files that debuggers show never asked it. A dangling or unreadable `.allstopignore` counted as absent.

**Fix** An exclusion has no exemption now. An excluded directory on the way to an output can be entered, and passes its reason on to its entries. The pool may still write a declared output there, and use what it has written.
Each link gives its target the rules of its own path (`exclusions.go`). Links are found when a command passes them, and at the start below a root that has rules, since a command may name the target directly. A directory with `HEAD`, `objects` and `refs`, and `.repo`, count as version control data.
`Server.CanSendFile` decides stack sources, Ninja files and test definitions. A withheld definition is replaced by empty lines, so breakpoints keep their positions.

**Test** `TestExclusionsApplyByEveryPath` in `internal/client/userfiles`, and `TestNoExcludedFileReachesAMembersDisk` in `test/ninjapool`, which searches all disks. `TestWithheldFilesNeverLeaveTheClient` required that a file in an ignored build directory is sent, against the manual; it now requires the opposite.

**Cost** With `build/` in `.allstopignore`, a command that reads a file which the pool has not written there in this build runs on the client. A project with an `.allstopignore` at its top has its directories read once for each build with work; not measured.

Keeping the exemption of the build directory, and applying only the other rules there, was considered. It would still send what the manual says is never sent.
