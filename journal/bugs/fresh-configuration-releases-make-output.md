# fresh-configuration-releases-make-output: `cmake --fresh` releases Make's outputs
Ids: fresh-configuration-releases-make-output. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** A derived program reached a node after it, or after the directory was restored from an archive.

**Cause.** The first configuration had no start, and `--fresh` creates its end anew.

**Fix.** It starts at the birth of `CMakeFiles`, and does not count if its marker is older than its inode.

**Test.** `TestNoLaterChangeClearsWhatMakeHasBuilt` (internal/client/exclusion).
