# bazel-action-lacks-tmpdir: an action that uses `$TMPDIR` fails

Ids: bazel-action-lacks-tmpdir. Tier 2. Status: fixed

**Found by** a tester, during the fixes to e8326789.

**Symptom** A genrule failed with "TMPDIR: unbound variable".

**Cause** The fix of [bazel-action-sees-other-path](bazel-action-sees-other-path.md) left only declared variables, but Bazel gives every local action this one too.

**Fix** It is `/tmp` unless the action declares it. Bazel would pass the user's own value, which would keep users from sharing results.

**Test** `TestActionBehavesAsUnderBazel`.

**Cost** None.
