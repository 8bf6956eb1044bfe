# copy-by-failed-ninja-edge-is-sent: the copy of a failed edge is sent
Ids: copy-by-failed-ninja-edge-is-sent. Tier 1. Status: fixed in a separate build directory

**Found by** a tester of e8326789.

**Symptom.** A command of plain Ninja copied an excluded header and failed, and a node received the copy.

**Cause.** Ninja logs no failed edge.

**Fix.** As for [a compacted log](copy-is-sent-after-log-compaction.md).

**Test.** `TestNoFrontEndSendsWhatAnotherHasDerived` (test/exclusion).

**Cost.** A copy into the sources still looks like the user's file.
