# files-59: a rule in a directory of the system, or in a hidden one of the home, did not cover a copy
Ids: files-59. Tier 1. Status: fixed

**Found by** a model that read the code while it fixed [make-2](make-2.md).

**Symptom.** `~/.keys/.allstopignore` excludes `key.h`. A local command such as `tar -C ~/.keys` copies it into the build directory, and the copy reaches a node. The same held for a file below `/usr` or `/etc`.

**Cause.** The search for rules used the function that decides which named paths nodes may read. That skips the system's directories and those that are too broad to reveal.

**Fix.** The rules in and above each such path are read before the first command. Nothing below it is searched, and nothing more is revealed.

**Test.** `TestRuleInAnUnrevealedDirectoryExcludesACopy` in `test/exclusion`. The case below `/usr/local` was run once, before and after the fix, since it writes to the host.
