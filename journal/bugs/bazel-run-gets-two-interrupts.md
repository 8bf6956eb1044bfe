# bazel-run-gets-two-interrupts: one Ctrl-C arrives twice

Ids: bazel-run-gets-two-interrupts. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** Bazel, or the program of `bazel run`, got two `SIGINT`.

**Cause** The client forwarded a signal that the terminal had sent to the whole group.

**Fix** `signalrelay` passes each signal on unchanged, and only if it was not sent to the process group, which has Bazel too. A handler cannot tell the two apart, so an idle `cat` in the group serves as a witness: it has died if the group was signalled.

A group of its own for Bazel was rejected, since `bazel run` needs the terminal and job control. So was an `execve` of Bazel, after which the command would return before its build has ended.

**Test** `TestOnlySignalsToTheProcessAloneAreRelayed`; `TestGeneratedActionsEqualThoseOfLocalBazel` ends a build with a signal.

**Cost** One more process for each invocation.
