# bazel-input-link-count: `gzip` refuses an input

Ids: bazel-input-link-count. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** `gzip --keep` said that an input "has 1 other link".

**Cause** Inputs were hard links to the node's file cache.

**Fix** The inputs that an action uses are copies, as for a test.

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Cost** One copy of each used input, on the node.
