# J46: a build fails although Bazel's retry has passed

Ids: J46. Tier 2. Status: fixed

**Found by** a reading of the manual.

**Symptom** `allstop bazel test` exited with 0 for a flaky test, and its build was recorded as failed. A removal of `~/.cache/allstop/reapi` during a build failed it too.

**Cause** Any thread that fails and is not joined fails its build.

**Fix** If Bazel exits with 0, `main` joins the failed threads. `allstop reapi` cannot learn its client's outcome, so a failed action still fails its build there. For the removal, see [bazel-reapi-fails-after-cache-removal](bazel-reapi-fails-after-cache-removal.md).

**Test** `TestBuildSucceedsIfBazelsRetryOfATestPasses`.

**Cost** `main` keeps the handle of each failed thread.
