# files-33: one search of the project for each process made the client miss the failure cut
Ids: files-33. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** In a project with 30,000 directories and no rules, a local test with 64 processes timed out, and none of them could be inspected afterwards.

**Cause.** The fix of [clients-53](clients-53.md) evaluated the output policy, which searches the project, once for each process.

**Fix.** It is evaluated once for all processes of a command.

**Test.** `TestRedactionEvaluatesTheOutputPolicyOnceForAllProcesses` (internal/client/clientagent).

**Cost.** If the arguments of one process are withheld, so are those of the command's other processes.
