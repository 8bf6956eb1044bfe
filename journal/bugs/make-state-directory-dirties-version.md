# make-state-directory-dirties-version: `.allstop` makes a version dirty
Ids: make-state-directory-dirties-version. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `git status --porcelain` listed it, and it came back after `distclean`.

**Cause.** It had no `.gitignore`, and saving the digests created it again.

**Fix.** It has one, and the digests are dropped if it is gone.

**Test.** `TestStateDirectoryLeavesNoTrace` (test/makepool).
