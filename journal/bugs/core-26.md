# core-26: a command that ended in time is reported as timed out after a pause of its agent

Ids: core-26. Tier 1. Status: fixed

**Found by** an independent model that tested the core

**Symptom** Commands exit with 0 or 3 while their agent is stopped across their deadline. Their results have `timed_out`, most with the exit code 137.

**Cause** The timeout fired before the agent had read the exit. It then held a command without processes, and counted any failure after the expiry as a timeout.

**Fix** A hold needs a live process, and otherwise waits for the exit. A result has `timed_out` only if the command has failed after a request to kill it (`Exit.IsKilledOnRequest`). The first fix inferred that from the exit code 137, which a command can also return by itself.

**Test** `TestCommandThatEndsWhileItsAgentIsPausedHasNotTimedOut` and `TestCommandThatExitsWith137WhileItsAgentIsPausedHasNotTimedOut` in `test/recovery`.

**Cost** A command that passes its deadline and ends by itself during such a pause has its own result.
