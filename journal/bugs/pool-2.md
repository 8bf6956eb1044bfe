# pool-2: --output-directory does not replace a file atomically

Ids: pool-2. Tier 2. Status: fixed

**Found by** an independent model that tested the fix of programs-10

**Symptom** After SIGKILL of the client, an output is absent, and temporary files remain beside the outputs.

**Cause** The first fix of programs-10 renamed the previous file away, and staged each new one in its final directory.

**Fix** One rename replaces each file. The new files and the links to the previous ones stay in the one staging directory.

**Test** `TestConcurrentInstallationsSucceedAndKeepEveryPath` in `internal/client`, which checks that every path exists throughout.

**Cost** None.
