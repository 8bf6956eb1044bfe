# workspace-omits-edited-sources: `allstop run` omits edited sources
Ids: workspace-omits-edited-sources. Tier 1. Status: fixed

**Found by** a tester of the decision by real path.

**Symptom.** In a project with an excluded file, each `allstop run` after a killed `allstop make` left out all sources edited since, with a notice. So did one beside a running local command.

**Cause.** The scan took each unfinished command for a reader until now, and recorded no end.

**Fix.** The scan ends the period of a killed client, as a build does. A running client learns of a read only when it polls, so the scan asks it, through an abstract Unix socket that its entry in the shared record names.
The client gives the verdict that its commands would get if they ended now. The scan has hashed the files before it asks, so a later read cannot be in what it uploads.
If a command has read an excluded file, or its client does not answer within 10 s, an edit and a copy look alike, and the scan fails with the name of the file.

An error in every case was rejected, since `allstop run` would fail throughout each local build. So was a periodic entry in the record, which needs a timer and grows the record.

**What remains.** Once a command that has read an excluded file has ended, all changes of its period are excluded by the rule, edits too, and are left out with a notice. Any process that opens such a file counts as that reader.

**Test.** `TestScanOfAWorkspaceEndsThePeriodOfAKilledClient`, `TestWorkspaceHasASourceThatIsEditedDuringALocalCommand`, `TestScanFailsForAFileThatARunningReaderMayHaveWritten` and `TestScanFailsForAnEditDuringACommandOfAClientThatDoesNotAnswer` (internal/client/exclusion).

**Cost.** One socket for each invocation that runs a local command in a project with rules. The record keeps its format.
