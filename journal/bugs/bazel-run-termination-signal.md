# bazel-run-termination-signal: `SIGTERM` arrives as `SIGINT`

Ids: bazel-run-termination-signal. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** The program of `bazel run` did not run its handler for `SIGTERM`.

**Cause** The client always sent `SIGINT`.

**Fix** It relays the signal that it got. See [bazel-run-gets-two-interrupts](bazel-run-gets-two-interrupts.md).

**Test** `TestOnlySignalsToTheProcessAloneAreRelayed`; `TestGeneratedActionsEqualThoseOfLocalBazel` ends a build with a signal.

**Cost** None.
