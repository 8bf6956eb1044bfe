# debugger-18: an export lacked the inputs that the command had not read yet

Ids: debugger-18. Tier 2. Status: partly fixed (an undeclared file that the command had not read comes from the machine that runs `rerun.sh`, as it is then)

**Found by** an independent model that tested the debugger's clients.

**Symptom** `rerun.sh` of a frozen test failed with "No such file or directory", even on the same machine.

**Cause** The export had only the files that the command had looked up, and the script mounted that copy over the real directory.

**Fix** The export also has all declared inputs, or the whole tree of `run_in_tree`. For a user's files, the script mounts the copy as the upper layer of an overlay on the real directory. Where the kernel refuses that, it says so and binds the copy as before.

**Test** `TestExportRunsWithFilesThatTheCommandHadNotRead` in `test/native`.

**Cost** The export of a command in a tree now has the whole tree.

**What is left** Nobody knows which files the command would have read, so a complete export needs the whole project as it was then. After the build has ended, the client has exited, and sending all files in advance would break the promise that it sends only needed ones.

An independent model read this argument, and found that it holds only for ended builds. The client of a frozen test is alive, so there only that promise is in the way, and an export on the client's machine could copy the project locally.

That was then tried with a script: after an export, it added each file of the project that had not changed since the command's start. `rerun.sh` then had the original of a file that was edited after the export, but still the new version of one that was edited before it. With this repository as the project, the export grew from 32 KiB to 27 MiB, and had all sources, which its recipient may not be meant to get. It was not adopted.

`TestExportHasUndeclaredFileThatTheCommandHadNotRead` in `test/native` shows it, as an expected failure.
