# bazel-tar-input-directory: `tar` fails on a directory of inputs

Ids: bazel-tar-input-directory. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** `tar -chf` said "file changed as we read it".

**Cause** The node added a directory's entries to the layer while `tar` read them. Only tests got them when they opened it.

**Fix** Any open of a directory of the input root adds all its entries.

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Cost** Those entries are copied even if the action reads none.
