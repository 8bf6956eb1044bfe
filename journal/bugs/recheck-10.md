# recheck-10: tests that fail for root passed on nodes of another account

Ids: recheck-10. Tier 1. Status: partly fixed (the test of a root user that does not name `chmod` can still get a permission error only on a node)

**Found by** an independent model that tested the fixes of test suites. It is a case of [clients-38](clients-38.md).

**Symptom** Three tests failed under `ctest` as root and passed on a node: `((UID != 0))` in Bash, `$>` in Perl, and one that expects a write to a read-only file to fail.

**Cause** The search for queries of the account lacked those variables, and nothing detects an `EACCES` that root would not get.

**Fix** The search finds `UID` as a word, and the variables of Perl in a test that uses Perl. For a root user, it also finds `chmod`.

A file that is created read-only in another way, as by `cp`, remains. Running every test of a root user on the client would cover it, but would make nodes, whose default account is `nobody`, useless for the tests of such a user. That was rejected without a trial.

**Test** `TestUserIDVariableOnANodeChangesNoOutcome`, `TestFileModeChangeOfARootUserChangesNoOutcome`, and the expected failure `TestRootUserCanWriteAReadOnlyFileOnANode`, in `test/suites`.

**Cost** On nodes of another account, such a test runs a second time, on the client. That includes a shell script with `$(` that runs Perl.
