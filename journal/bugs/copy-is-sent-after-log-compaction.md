# copy-is-sent-after-log-compaction: a copy is sent after Ninja's log is compacted
Ids: copy-is-sent-after-log-compaction. Tier 1. Status: fixed in a separate build directory

**Found by** a tester of e8326789.

**Symptom.** An undeclared copy by plain Ninja reached a node after `cmake -B build`.

**Cause.** A file counted as clean unless a line of the log covered its time.

**Fix.** In a separate build directory, a file needs something that clears it: see [one decision for each file](../exclusion-by-real-path.md).

**Test.** `TestNoFrontEndSendsWhatAnotherHasDerived` (test/exclusion).

**Cost.** A copy into the sources still looks like the user's file.
