# recheck-10: tests that fail for root passed on nodes of another account

Ids: recheck-10. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a case of [clients-38](clients-38.md).

**Symptom** Three tests failed under `ctest` as root and passed on a node: `((UID != 0))` in Bash, `$>` in Perl, and one that expects a write to a read-only file to fail.

**Cause** The search for queries of the account lacked those variables, and nothing detects an `EACCES` that root would not get.

**Fix** The search finds `UID` as a word, and the variables of Perl in a test that uses Perl. For a root user, it also finds `chmod`.

That missed a file that `cp` or `std::filesystem::permissions` had made read-only. A node of another account therefore compares each call of a root user's test with the modes of its path and the ancestors, and ends the test before a call that only root could make. The search also finds `setuid`, `mknod`, `setpriv` and similar names.

Privileged calls without a path remain, if they are made through `syscall`, by an installed library, or by a function with ordinary uses too, such as `setrlimit`. So does a test that has used a node's network. Running every test of a root user on the client would cover them, but would make nodes, whose default account is `nobody`, useless for the tests of such a user. That was rejected without a trial.

**Test** `TestUserIDVariableOnANodeChangesNoOutcome`, `TestFileModeChangeOfARootUserChangesNoOutcome`, `TestRootUserCanWriteAReadOnlyFileOnANode`, `TestFileModeChangeInALibraryChangesNoOutcome`, `TestPrivilegedFunctionOfARootUserChangesNoOutcome`, and the expected failure `TestPrivilegedSystemCallOfARootUserChangesNoOutcome`, in `test/suites`.

**Cost** On nodes of another account, such a test runs a second time, on the client. That includes a shell script with `$(` that runs Perl. For a root user's test, a node calls `lstat` on each component of a path that the test has changed or that is in `TMPDIR`.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
