# action-renames-input-directory: the rename of a directory fails an action

Ids: action-renames-input-directory. Tier 2. Status: fixed, except with a platform property

**Found by** a tester of e8326789.

**Symptom** `rename` of a directory of the input root gave `EXDEV`, and that was the result.

**Cause** An overlay without privileges cannot rename a directory of its lower layer. Only tests were checked for that.

**Fix** The action runs on the client. One with a platform property cannot, and still gets `EXDEV`: a refusal would fail `mv`, which copies.

**Test** The mode `client` of `TestActionBehavesAsUnderBazel`. `TestActionWithAPropertyRenamesAnInputDirectory` is an expected failure.

**Cost** An action that moves such a directory, also with `mv`, leaves the pool.
