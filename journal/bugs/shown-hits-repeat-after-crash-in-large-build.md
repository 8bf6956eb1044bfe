# shown-hits-repeat-after-crash-in-large-build: a thread stopped again at two hits after a crash

Ids: shown-hits-repeat-after-crash-in-large-build. Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** In a build of 32 shards or more, a node died within 50 ms of a second hit. The recovered thread stopped at both again.

**Cause.** The commit of the second hit, and so that of the consumption of the first, waited for the timer of the log. The coordinator remembers one hit for each thread.

**Fix.** [Hits are committed before they are shown](../committed-hits.md), in a build of any size.

**Test.** `TestReportWaitsForTheCommitOfHitsUntilItsDeadline`, and `FaultsChangeNoStop` in `TestSimulation`, which finds the mutant `report-before-hit-commit`.

**Cost.** See that entry.
