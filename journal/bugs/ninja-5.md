# ninja-5: --targets-only links a stale library behind a dyndep file

Ids: ninja-5. Tier 1. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** A Fortran program was linked with the old version of its C library, with exit code 0.

**Cause** An up-to-date dyndep file is loaded once its inputs are on the disk. The scheduler declared the plan drained while it waited for that, so the library was omitted before the link had started.

**Fix** Such a task counts as unreleased, and asks the executor for the outputs that it waits for. After the failure limit, the plan is drained only once every started job has released its dependents.

**Test** `TestTargetBehindAnUnchangedDyndepFileUsesItsNewInput` in `test/ninjaparity`.

**Cost** The inputs of an up-to-date dyndep file are downloaded.
