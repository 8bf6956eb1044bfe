# bazel-rename-temporary-file: a rename from `mktemp` fails

Ids: bazel-rename-temporary-file. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** `rename` of a temporary file to an output gave `EXDEV`.

**Cause** `TMPDIR` was another mount of the sandbox.

**Fix** The default `TMPDIR` is `/tmp`, which belongs to the overlay. New entries there are no outputs.

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestActionLeavesNoTemporaryFileAndIsCached`.

**Cost** A round trip to the client for each new name.
