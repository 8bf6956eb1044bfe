# bazel-action-has-node-identity: an action has the uid of its node

Ids: bazel-action-has-node-identity. Tier 1. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** On a cluster of root, an ordinary user's test wrote to a file of mode 444 and passed, and an archive had the owner 0/0.

**Cause** Only tests got their user's ids and host name.

**Fix** An action gets both, in a nested user namespace. The ids are part of its key.

**Test** `TestActionHasTheIDsOfItsUserOnANodeOfAnotherAccount`, `TestActionBehavesAsUnderBazel`.

**Cost** Users with different ids share no results.
