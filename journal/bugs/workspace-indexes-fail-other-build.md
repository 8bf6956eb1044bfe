# workspace-indexes-fail-other-build: the indexes of large workspaces failed another build

Ids: workspace-indexes-fail-other-build. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** Five builds with 200,000 files each made the node fail a build with 10 MB.

**Cause.** No build was charged for its index.

**Fix.** A build is charged for its index, its program and its breakpoints.

**Test.** `TestIndexHasASizeOnceItHasLoadedItsFiles`; the script checks the verdict.

**Cost.** None.
