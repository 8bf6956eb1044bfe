# copy-of-temporary-excluded-file: the copy of an excluded file that one command creates and removes is uploaded

Ids: copy-of-temporary-excluded-file. Tier 1. Status: open

**Found by** a tester of e7aa48992. 48a97fea has it too, but uploads the copy only once the command has ended.

**Symptom** With the rule `secret*`, a local edge runs `echo X >secret2; cp secret2 copy.txt; rm secret2`, as a step that decrypts, uses and removes a key would. `copy.txt` then reaches the pool without a notice. Without the `rm` it stays on the client.

**Cause** From reading: reads are detected by watches on inodes, which exist only for the excluded files that are present at a command's start or end.

**Fix** None has been tried. It needs the names that a command creates, either from watches on every directory in which a rule can match, or by observing each local command of a project with rules, which disables `sudo` in them. Until then, exclude the copy too.

**Test** `TestCopyOfATemporaryExcludedFileStaysOnTheClient` is an expected failure, after a control without the `rm`.
