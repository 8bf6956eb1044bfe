# debugger-6: a step of a thread that moved froze the build

Ids: debugger-6, debugger-24. Tier 2. Status: fixed

**Found by** an independent model that tested the debugger.

**Symptom.** No thread ran and no stop came, while `ps` said `running`.

**Cause.** The thread left its shard without asking for the build to run, so its envelope stayed behind closed gates.

**Fix.** Every move resumes the whole build for a step, in `moveToShard`.

**Test.** `TestStepFollowsAThreadToALargerNode`. The script for load balancing completed 1,383 steps.

**Cost.** None.
