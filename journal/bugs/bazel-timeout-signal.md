# bazel-timeout-signal: a test gets no `SIGTERM` at its timeout

Ids: bazel-timeout-signal. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom** `test.log` lacked the diagnostics of a handler.

**Cause** Actions had no convention, so a timeout was `SIGKILL`.

**Fix** The process group gets `SIGTERM`, and `SIGKILL` after Bazel's default of 15 s. The API does not carry `--local_termination_grace_seconds`.

The first version also sent the `SIGCONT` that other commands get, and the reproduction stayed wrong: Bazel's wrapper traps every signal, and then ran no trap for `SIGTERM`.

**Test** `TestActionGetsSIGTERMAtItsTimeout`.

**Cost** An action that ignores the signal lasts 15 s longer.
