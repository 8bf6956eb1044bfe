# bazel-property-fails-copy-with-times: `cp -p` fails an action with a property

Ids: bazel-property-fails-copy-with-times. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** The build ended with exit code 34. Without a property, the action ran twice.

**Cause** A node refused an output with a time of its own, although the API carries none.

**Fix** Times and attributes within the input root are accepted and dropped. An action with a property also keeps its node when it uses `/dev/shm`, System V objects or `chown`.

**Test** `TestActionBehavesAsUnderBazel` in `test/bazel`, on a node, with a property and on the client. `TestGeneratedActionsEqualThoseOfLocalBazel`.

**Cost** None; such actions now stay on the pool.
