# cache-edit-releases-make-output: an edit of `CMakeCache.txt` releases Make's outputs
Ids: cache-edit-releases-make-output. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** After that edit, or `chmod -R`, a derived program reached a node.

**Cause.** The last configuration ended at the change time of that file.

**Fix.** It ends at the write of the manifest or of `Makefile.cmake`.

**Test.** `TestNoLaterChangeClearsWhatMakeHasBuilt` (internal/client/exclusion).
