# programs-12: streams are cut below their limit, and some start errors ignore `check = False`

Ids: programs-12, programs-14, storage-23. Tier 3. Status: partly fixed (programs-14: a build with labelled threads can exceed `--max-nodes`)

**Found by** an independent model that tested programs.

**Symptom** A command's output stream was truncated up to 128 bytes below its 4 MiB limit, a program path that leads through a regular file or a link loop failed the thread despite `check = False`, a build with labelled threads can exceed `--max-nodes`, and a file name that is not UTF-8 failed a directory output.

**Cause** `appendChunkLocked` reserved 128 bytes for the notice before it was needed. Only some errnos became `command.ProgramError`. `io/fs` refuses names that are not UTF-8. `getNodeLimit` is not applied to the first shard of a selector.

**Fix** The tail uses the notice's space until the limit is exceeded. All errors of the program's path give 126. `archive.RootFS` accepts any name.

**Test** `TestStreamBelowItsLimitIsComplete`, `TestUncheckedCommandBelowRegularFileHasExitCode` and `TestDirectoryOutputKeepsNamesThatAreNotUTF8` in `test/recovery`. `TestLabelledThreadsStayWithinMaxNodes` shows programs-14, as an expected failure; no fix was attempted. The limit is exceeded when none of the build's nodes has the labels. Refusing that spawn would fail builds at random, because their earlier nodes are chosen at random; a fix has to move their shards to the labelled node.

**Cost** None.
