# bazel-reapi-fails-after-cache-removal: the endpoint fails after its directory is removed

Ids: bazel-reapi-fails-after-cache-removal. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A running `allstop reapi` failed every later build. A removal during a build failed that one (J46).

**Cause** The directories of blobs and of downloads were created only once.

**Fix** Each use creates them again. An action whose root has gone ends with `UNAVAILABLE`, never with missing outputs.

**Test** `TestEndpointOutlivesTheRemovalOfItsDirectory`.

**Cost** A few calls of `stat` for each action.
