# client-panics-on-remembered-pid: the client crashes once the pid of an earlier one is in use again

Ids: client-panics-on-remembered-pid. Tier 2. Status: fixed

**Found by** a tester of 6d2c6a85, in 6 of 12 rebuilds under `allstop bazel` on a busy machine.

**Symptom** A nil pointer dereference in `readFact` cancelled the build.

**Cause** The client remembered `/proc/PID/cwd` among the paths that nodes had asked for. For a zombie or another user's process, that link can be examined but not read. The next attempt found the same stamp, and took it for that of a fact, which did not exist.

**Fix** A failed attempt forgets its stamp, so such a path is withheld. Paths in `/proc` are no longer remembered; those in an old state file are harmless.

**Test** `TestLinkThatCannotBeReadIsWithheldAndNotRemembered` (internal/client/userfiles).

**Cost** None.
