# interrupt-relayed-twice: Bazel could get one Ctrl-C twice

Tier 3. Status: fixed

**Found by** reading `TestOnlySignalsToTheProcessAloneAreRelayed`, which then failed 2 of 400 runs on loaded cores.

**Symptom** A `SIGINT` to the whole process group was relayed to the child as well.

**Cause** The witness reported its start from the shell, before its `exec`. Dash catches `SIGINT`, so the `SIGKILL` that collects the witness could end it first.

**Fix** The witness counts as started once `cat` has echoed a byte.

**Test** `TestWitnessShowsASignalThatArrivesRightAfterItsStart` in `internal/base/signalrelay`.

**Cost** One more `exec` before a signal is relayed. Not measured.
