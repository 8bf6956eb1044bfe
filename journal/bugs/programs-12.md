# programs-12: streams are cut below their limit, and some start errors ignore `check = False`
Ids: programs-12, programs-14, storage-23. Tier 3. Status: open

**Found by** an independent model that tested programs.

**Symptom** A command's output stream is truncated up to 128 bytes below its 4 MiB limit, a program path that leads through a regular file or a link loop fails the thread despite `check = False`, a build with labelled threads can exceed `--max-nodes`, and a file name that is not UTF-8 fails a directory output.

**Cause** From reading, not confirmed: `appendChunkLocked` reserves 128 bytes for the notice before it is needed; only some errnos become `command.ProgramError`; `getNodeLimit` is not applied to the first shard of a selector.

**Fix** None.

**Test** `TestStreamBelowItsLimitIsComplete` and `TestUncheckedCommandBelowRegularFileHasExitCode` (test/recovery), expected failures in 2 of 2 runs. programs-14 (`--max-nodes`) and storage-23 (names that are not UTF-8) have no test, and were not reproduced again.
