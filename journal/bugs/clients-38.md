# clients-38: a test saw the node's uid

Ids: clients-38. Tier 1. Status: partly fixed (a test that gets the ids from an installed library, a stripped static program, `/proc` or the owner of a file, or that uses a node's network, still sees the node's account)

**Found by** an independent model that tested the clients.

**Symptom** For a root user, a test with `if (geteuid() != 0) return 77;` was skipped on a node, while `ctest` ran it and failed. On nodes that run commands as root, another user's test could write its read-only files.

**Cause** The client accepted a run whatever account it had.

**Fix** The node reports its uid and gid. If they differ from the client's, the test runs on the client if it has skipped itself, has used `id`, `whoami` or `groups`, or names a query of the ids in its command or a file of the project. The test of a user other than root has no capability on a node.

Three alternatives were rejected without a trial. Intercepting `geteuid` would move every shell script to the client. Answering it with the client's uid would contradict the owners of files. A user namespace that maps the ids would give a root user's test all capabilities in that namespace.

**Test** `TestUserIDOfANodeChangesNoOutcome`, `TestUnprivilegedUserHasNoFileCapabilitiesOnANode`, and the expected failure `TestFileOwnerOnANodeChangesNoOutcome`, in `test/suites`.

**Cost** Such a test runs a second time, on the client. That includes all tests that load a library of the project which imports `getuid`. `FileReport` and `TestOptions` have new fields.
