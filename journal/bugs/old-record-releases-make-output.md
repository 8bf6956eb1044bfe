# old-record-releases-make-output: a record of e8326789 clears Make's outputs
Ids: old-record-releases-make-output. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** After an upgrade, a derived program reached a node.

**Cause.** The old audit's time counted for files that it had not examined.

**Fix.** Without a manifest, it counts only in a record that has an invocation.

**Test.** `TestNoLaterChangeClearsWhatMakeHasBuilt` (internal/client/exclusion).
