# edit-after-kill-stays-excluded: an edit after a kill stays excluded
Ids: edit-after-kill-stays-excluded. Tier 3. Status: fixed without an excluded file; otherwise `!path`, or a build without the file, releases it

**Found by** a tester of e8326789.

**Symptom.** A header that was edited after a kill of the client stayed on the client for good, although no excluded file existed.

**Cause.** An unfinished command counted as a reader until the next build. A path stays tainted until a build finds it absent.

**Fix.** The command is no reader if no withheld file existed at its start or exists now. The manual has the rest: if one exists, a surviving process may have copied it, and a new file at a tainted path looks like an editor's save of the old content.

**Test.** `TestKillTaintsNothingWithoutAnExcludedFile` (internal/client/exclusion). `TestSourceThatIsEditedAfterAKillIsSent` is an expected failure.
