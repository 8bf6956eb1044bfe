# files-29: a test that read its gid from a variable passed only on a node

Ids: files-29. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a case of [clients-38](clients-38.md).

**Symptom** Three tests with `GROUPS` in Bash, or `$EGID` or `$REAL_GROUP_ID` in Perl, failed under `ctest` and passed on nodes of another account.

**Cause** The search for queries of the account had only the variables of the uid.

**Fix** It also has those of the gid, Perl's forms with braces, `getgroups`, and the lookups of an account's name. The names of Ruby, Node.js, PHP, Tcl, AWK and Zsh were added without a run of those interpreters.

**Test** `TestGroupIDVariableOnANodeChangesNoOutcome` in `test/suites`.

**Cost** On nodes of another account, a test with a word such as `GID` or `GROUPS` in one of its files runs a second time, on the client.
