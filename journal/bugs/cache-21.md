# cache-21: costs of the safe defaults for variables and ignored build files

Ids: cache-21, cache-22. Tier 3. Status: intended

**Found by** an independent model that tested the fixes of the cache and of exclusions.

**Symptom.** `CLANG_FORMAT` or an empty `LD_FLAGS` in the environment keeps all commands on the client. With `build/` in `.allstopignore`, 3 of 7 edges of a small project
used the pool, against 5 of 7.

**Cause.** Both follow from rules that the manual states: an unknown variable of a toolchain's families is local ([review-2](review-2.md)), and no excluded file is sent.

**Fix.** None: both are recorded as costs, and the changelog has their upgrade steps.

**Test.** `TestVariablesOfToolsReachThePoolOrKeepCommandsLocal` and `TestWithheldFilesNeverLeaveTheClient` require this behavior.

**Cost.** As above.
