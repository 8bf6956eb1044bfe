# bazel-damaged-blobs-fail-build: damaged blobs fail build after build

Ids: bazel-damaged-blobs-fail-build. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** With an action's blobs left empty, each build repaired only a few, and ended with exit code 34.

**Cause** `FindMissingBlobs` did not compare the size, and an execution reported only the first damaged input.

**Fix** It compares the size, and an execution reports all.

**Test** `TestAllDamagedInputsAreRequestedAtOnce`.

**Cost** One `stat` for each blob.
