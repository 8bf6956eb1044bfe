# clients-38: a test saw the node's uid

Ids: clients-38. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** For a root user, a test with `if (geteuid() != 0) return 77;` was skipped on a node, while `ctest` ran it and failed. On nodes that run commands as root, another user's test could write its read-only files.

**Cause** The client accepted a run whatever account it had.

**Fix** The node reports its uid and gid. If they differ from the client's, the test runs on the client if it has skipped itself, has used `id`, `whoami` or `groups`, or names a query of the ids in its command or a file of the project. The test of a user other than root has no capability on a node.

A later change added `/proc/PID/status`, the formats and predicates of `stat` and `find`, `st_uid` in a script, the installed libraries that a file of the project is linked with, and every stripped static program. A static PIE had been missed because its empty `.dynstr` was searched instead of `.strtab`.
The search cannot be completed: compiled code reads `st_uid` at an offset, without a name, and the C library and the sanitizers import `getuid` for every program.

Three alternatives were rejected without a trial. Intercepting `geteuid` would move every shell script to the client. Answering it with the client's uid would contradict the owners of files. A user namespace that maps the ids would give a root user's test all capabilities in that namespace.

**Test** `TestUserIDOfANodeChangesNoOutcome`, `TestIndirectAccountQueryOnANodeChangesNoOutcome`, `TestAccountQueryOfAnInstalledLibraryChangesNoOutcome`, `TestAccountQueryOfAStaticProgramChangesNoOutcome`, `TestUnprivilegedUserHasNoFileCapabilitiesOnANode`, and the expected failure `TestFileOwnerOnANodeChangesNoOutcome`, in `test/suites`.

**Cost** Such a test runs a second time, on the client. That includes all tests that load a library of the project which imports `getuid`, or are linked with an installed one that does, such as GLib or libtinfo. `FileReport` and `TestOptions` have new fields.

**End** Fixed for the test's ids and the user's files; the files of other users still appear as the user's: see [tests on nodes](../tests-on-nodes.md).

**Closed.** Fixed for the files of the project (`TestFileOfAnotherUserInTheProjectKeepsItsOwner`). For the remainder see [the review](../tests-on-nodes.md#review).

**Ended.** The node answers with the client's values: see [a test sees the values of its client](../values-of-the-client.md).
