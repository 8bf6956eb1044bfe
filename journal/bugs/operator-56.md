# operator-56: an excluded file was sent while its `.allstopignore` was being rewritten
Ids: operator-56. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** A compilation sent an excluded file while an edge regenerated the rules.

**Cause.** The fix of operator-50 replaced the rules of a directory or alias when the file changed, so an empty file lifted them at once.

**Fix.** Directories and aliases keep each rule list that they have had, and a path is excluded if any list excludes it. The search for links also reads the rules of subdirectories that no command has visited.

**Test.** `TestExclusionsAccumulateDuringABuild` (internal/client/userfiles).

**Cost.** A removed rule applies until the build ends. The time was not measured.
