# review-8: a consumer of a dyndep output stays stale

Ids: review-8. Tier 1. Status: fixed

**Found by** an independent model that compared the code with Ninja's.

**Symptom** An edge without a `dyndep` binding did not run although the dyndep file had made its input an output of an edge that ran.

**Cause** `extendPlan` scanned only the edges with the binding, and their dependents, again.

**Fix** It also scans all that wait for the writer of the file, and each unstarted edge that had taken one of the new outputs for a source.

**Test** `TestConsumerOfADyndepOutputRuns` in `test/ninjaparity`, also under Ninja.

**Cost** One pass over the plan for a dyndep file that turns a source into an output.
