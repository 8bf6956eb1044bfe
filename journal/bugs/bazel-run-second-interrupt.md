# bazel-run-second-interrupt: a second Ctrl-C ends the client before its program

Ids: bazel-run-second-interrupt. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** The client died, and the program of `bazel run` went on.

**Cause** The first signal restored the default action.

**Fix** The relay handles signals until Bazel has exited. See [bazel-run-gets-two-interrupts](bazel-run-gets-two-interrupts.md).

**Test** `TestOnlySignalsToTheProcessAloneAreRelayed`; `TestGeneratedActionsEqualThoseOfLocalBazel` ends a build with a signal.

**Cost** None.
