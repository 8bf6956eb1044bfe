# programs-12: streams are cut below their limit, and some start errors ignore `check = False`

Ids: programs-12, programs-14, storage-23. Tier 3. Status: partly fixed (programs-14: a build with labelled threads can exceed `--max-nodes`)

**Found by** an independent model that tested programs.

**Symptom** A command's output stream was truncated up to 128 bytes below its 4 MiB limit, a program path that leads through a regular file or a link loop failed the thread despite `check = False`, a build with labelled threads can exceed `--max-nodes`, and a file name that is not UTF-8 failed a directory output.

**Cause** `appendChunkLocked` reserved 128 bytes for the notice before it was needed. Only some errnos became `command.ProgramError`. `io/fs` refuses names that are not UTF-8. `getNodeLimit` is not applied to the first shard of a selector.

**Fix** The tail uses the notice's space until the limit is exceeded. All errors of the program's path give 126. `archive.RootFS` accepts any name.

**Test** `TestStreamBelowItsLimitIsComplete`, `TestUncheckedCommandBelowRegularFileHasExitCode` and `TestDirectoryOutputKeepsNamesThatAreNotUTF8` in `test/recovery`.

**Cost** None.

## programs-14

A recovery or drain gave each shard of the lost node another new node. At the limit it now uses the build's own nodes (`applyNodeLimit`, `TestRecoveryStaysWithinMaxNodes`).

The limit is still exceeded when none of the build's nodes has the labels or the size that a thread needs. `TestLabelledThreadsStayWithinMaxNodes` shows that, as an expected failure. With `--max-nodes 1` and two live threads for different systems, no placement keeps both the limit and the promise that a thread runs on a node with its labels. Three ways to enforce the limit were rejected on paper:

- Refusing the spawn fails builds at random, because their earlier nodes are chosen at random.
- Moving the shards of an earlier node to the labelled one kills their running commands, which then run twice without any fault.
- Waiting until that node runs no command deadlocks if a command, such as a server, waits for the labelled thread.
