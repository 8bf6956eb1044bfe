# make-read-only-source-directory: Make does not start in a read-only directory
Ids: make-read-only-source-directory. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `allstop make -C /src O=/build` exited with 2.

**Cause.** Only `EACCES` and `EPERM` from the staging area led to a local build.

**Fix.** Any error from it does, with a notice.

**Test.** `TestBuildRunsWithoutAStateDirectory` (test/makepool).

**Cost.** Such a build does not use the pool.
