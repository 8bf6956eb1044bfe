# copy-of-temporary-excluded-file: the copy of an excluded file that one command creates and removes is uploaded

Ids: copy-of-temporary-excluded-file. Tier 1. Status: fixed, except in a directory without a watch

**Found by** a tester of e7aa48992. 48a97fea has it too, but uploads the copy only once the command has ended.

**Symptom** With the rule `secret*`, a local edge runs `echo X >secret2; cp secret2 copy.txt; rm secret2`, as a step that decrypts, uses and removes a key would. `copy.txt` then reaches the pool without a notice. Without the `rm` it stays on the client.

**Cause** Reads were detected by watches on inodes, which exist only for the excluded files that are present at a command's start or end.

**Fix** Each directory of the project in which a rule can match, and each excluded one, has a watch for new entries. A new excluded entry counts as a read at once. So does a lost event, and a watch that the kernel refuses. An excluded directory that has never had an entry does not.

**Open** A new directory gets its watch when the client handles the event of its creation. If the command has created and removed the file by then, nothing shows that. [The options](../exclusion-by-real-path.md#temporary-excluded-files) say why such a directory does not count as a read. `.git`, directories outside the project and the paths that it names, and that of the target of a dangling excluded link have no watch.

**Test** `TestCopyOfATemporaryExcludedFileStaysOnTheClient`, and `creations_linux_test.go` in internal/client/exclusion. `TestTemporaryExcludedFileInADirectoryWithoutAWatchTaintsItsCopy` is an expected failure.

**Cost** A second inotify instance, and a watch for each such directory. A temporary file that matches a rule now taints what the running commands write, as a lasting one did. The times are in that entry.
