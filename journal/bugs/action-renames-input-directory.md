# action-renames-input-directory: the rename of a directory fails an action

Ids: action-renames-input-directory. Tier 2. Status: fixed, except with a platform property for a directory that is in use

**Found by** a tester of e8326789.

**Symptom** `rename` of a directory of the input root gave `EXDEV`, and that was the result.

**Cause** An overlay without privileges cannot rename a directory of its lower layer. Only tests were checked for that.

**Fix** The action runs on the client. One with a platform property cannot. The agent therefore moves the directory's files into an equal directory of the upper layer, before the kernel performs the call. It does not if a descriptor or working directory would stay behind, which a tester showed even for a rename that fails; the action then gets `EXDEV`, and `mv` copies.

**Test** The mode `client` of `TestActionBehavesAsUnderBazel`, and `TestActionWithAPropertyRenamesAnInputDirectory` under three kinds of account. `TestActionWithAPropertyRenamesItsWorkingDirectory` is an expected failure.

**Cost** An action that moves such a directory, also with `mv`, leaves the pool. With a property, the node copies its files, as `mv` did before.
