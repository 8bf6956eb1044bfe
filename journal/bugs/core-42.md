# core-42: a retry failed because load balancing had moved the thread to a smaller node

Ids: core-42. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread ran a command with `cpus = 4` and then an ordinary one, for which it was moved to a node with 2 slots. Its retry failed at the first command, since a thread moves only once.

**Cause.** `fitsEveryCandidate` looked only at the present command.

**Fix.** It looks at the largest CPU count and memory size of all commands since the thread's entry. A move to a larger node also prefers one that fits them all.

**Test.** `TestRetryRepeatsALargeCommandAfterLoadBalancing` (test/recovery) failed before the fix.

**Cost.** A thread that has run a command for which some node is too small is no longer moved to idle slots or to its inputs, until it calls `continue_as`.
