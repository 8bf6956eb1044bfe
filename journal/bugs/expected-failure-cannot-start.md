# A WILL_FAIL test passes on a node although its program cannot start

Ids: expected-failure-cannot-start. Tier 1. Status: fixed

**Found by** a tester, with generated suites beside `ctest`.

**Symptom** A test with `WILL_FAIL`, whose script is not executable or lacks its interpreter, "failed as expected" with a pool. `ctest` fails it.

**Cause** A node reported a failed start only as a shell's exit code, 126 or 127, which the test's properties then inverted, or took for a skip.

**Fix** The node's report has the error of the start. Such a run fails, and is repeated on the client like any other failure.

**Test** `TestProgramThatCannotStartIsNoExpectedFailure` fails without the fix.

**Cost** One field of the unreleased protocol.
