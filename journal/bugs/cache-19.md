# cache-19: a workspace below an excluded directory was uploaded

Ids: cache-19. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of the cache and of exclusions.

**Symptom.** With `vault/` in an outer `.allstopignore`, `allstop run` in `vault/tools` uploaded that directory's files.

**Cause.** The outer rules were matched against each entry, but never against the workspace or its ancestors.

**Fix.** Such a workspace is refused, with an error that names the directory.

**Test.** `TestWorkspaceInAnExcludedDirectoryIsRefused`.

**Cost.** A program in an excluded directory no longer runs.
