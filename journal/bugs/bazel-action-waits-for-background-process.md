# bazel-action-waits-for-background-process: a background process hangs an action

Ids: bazel-action-waits-for-background-process. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** A genrule with `sleep 100 &` lasted until that process had ended.

**Cause** Actions had Ninja's convention, under which a command lasts while its pipes are open.

**Fix** Under `PROCESS_CONVENTION_BAZEL`, a command ends with its first process, and the others are killed.

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Cost** None.
