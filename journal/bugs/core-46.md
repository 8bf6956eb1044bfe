# core-46: a command that had timed out kept its ports while its thread computed, and failed another thread's command

Ids: core-46. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A server timed out at 1.6 s with `check = False`, and its thread went on computing. At 4 s another command on that node failed with "Address already in use".

**Cause.** A timed-out command is frozen for the stop at its thread's failure. Only certain calls released it, so computation and waits for artifacts kept it alive without a bound.

**Fix.** Its processes are saved as core files and killed once the thread has computed for 2^20 instructions, and before an artifact operation that may wait for another node (internal/node/failed_command.go). The directory and the stacks remain. A call of the client, which Ninja and test threads make to learn whether they fail, still keeps the processes.

**Test.** `TestTimedOutProcessIsSavedAndKilledWhileItsThreadIsBusy` in `test/native`.

**Cost.** Such a thread writes up to 256 MiB of core files even if it does not fail. If it does, the stop has those instead of live processes.
