# workspace-omits-edited-sources: `allstop run` omits edited sources
Ids: workspace-omits-edited-sources. Tier 1. Status: fixed after a kill; open beside a running command

**Found by** a tester of the decision by real path.

**Symptom.** In a project with an excluded file, each `allstop run` after a killed `allstop make` left out all sources edited since, with a notice. So does one beside a running local command.

**Cause.** The scan took each unfinished command for a reader until now, and recorded no end.

**Fix.** The scan ends the period of a killed client, as a build does. A running client learns of a read only when it next polls, so another process cannot yet tell an edit from a copy, and leaves the file out. Running it again after that command has ended avoids this.

**Test.** `TestScanOfAWorkspaceEndsThePeriodOfAKilledClient`, and the expected failure `TestWorkspaceHasASourceThatIsEditedDuringALocalCommand` (internal/client/exclusion).
