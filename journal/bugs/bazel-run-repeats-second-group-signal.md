# bazel-run-repeats-second-group-signal: the second of two signals to the group arrives twice

Ids: bazel-run-repeats-second-group-signal. Tier 3. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** After `SIGTERM` and `SIGHUP` together, the program of `bazel run` got three signals. `SIGQUIT` ended the client with a dump of its stacks.

**Cause** One witness served all signals, and the first one terminated it.

**Fix** Each relayed signal has its own witness, which ignores the others. The client survives `SIGQUIT`, and does not relay it.

**Test** `TestOnlySignalsToTheProcessAloneAreRelayed`.

**Cost** Three idle processes for each invocation.
