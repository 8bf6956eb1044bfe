# workspace-uploads-tainted-output: `allstop run` uploads a derived file
Ids: workspace-uploads-tainted-output. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A header that `allstop ninja` had derived from an excluded file was in the workspace.

**Cause.** The scan knew only the rules for paths.

**Fix.** It asks the tracker too, which creates no record then, and lists such a file as omitted: see [one decision for each file](../exclusion-by-real-path.md).

**Test.** `TestNoFrontEndSendsWhatAnotherHasDerived` (test/exclusion). `TestCopyInTheSourcesIsWithheldAfterMakeOrAHook` (test/exclusion).
