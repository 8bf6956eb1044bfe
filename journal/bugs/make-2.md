# make-2: a copy of an excluded file reaches a node if only another makefile names its directory
Ids: make-2. Tier 1. Status: open

**Found by** an independent model that reviewed the limit in the manual of `allstop make`.

**Symptom.** `../keys/.allstopignore` excludes `secret.key`. An included or recursive makefile names `../keys/secret.key` literally, and copies it to `generated.c`. That is compiled on a node. With the same line in the top makefile, the build stays local.

**Cause.** The client seeks rules only in the project, and at the words of the top makefile and of Make's arguments. It does not observe recipes.

**Why it is not [the impossible case](../exclusion.md).** There, nothing that the client can read names the directory. Here a file of the project does, as Ninja's included manifests and expanded commands do, which the client reads.
Only a directory that no makefile, variable or command line names, but a script alone, is the same limit as under Ninja.

**Fix.** None yet. Following `include` would miss recursive and computed names. The expanded command lines of the recipes would give what Ninja's manifest gives, and need Make to be observed. An `.allstopignore` in the project keeps the build local.

**Test.** `TestRuleInADirectoryThatOnlyAnotherMakefileNamesKeepsTheBuildLocal` (test/makepool) is expected to fail.

**A way that keeps `sudo`.** A seccomp observer needs `no_new_privs`. The watcher of local commands does not, and already stops at each `execve`, where the expanded recipe is the shell's argument. It would have to follow console commands too.
