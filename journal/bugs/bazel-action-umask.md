# bazel-action-umask: an action has its user's umask

Ids: bazel-action-umask. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom** With the umask 002, an archive had the modes 664 and 775, where Bazel gives 644 and 755.

**Cause** The hints had the client's umask, and the input root was written under it.

**Fix** An action has 022 on a node and on the client, and its inputs have fixed modes.

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Cost** One `chmod` for each input.
