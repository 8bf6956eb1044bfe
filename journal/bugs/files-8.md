# files-8: A build with an edge that lists the build directory never converges

Ids: files-8. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of Ninja builds and test suites.

**Symptom.** A remote generator lists the build directory, and a later local edge leaves a file with a new name there. Every build runs both.

**Cause.** A regression of clients-8. Listings in the build directory count, and only the new entries of remote jobs were accepted.

**Fix.** The top level of an out-of-source build directory is again not recorded. A build is out of source if the manifest has sources as explicit inputs, and none of them is in the build directory. For any other listing in the build directory, a change during a job marks the version, the edge runs once more, and the change is accepted if it recurs (`ninjabuild/changed_directories.go`).

Recurrence does not suffice at the top level, where most commands leave their undeclared files: it adds a build where Ninja has none. Accepting all changes at the end of a plan was considered and not built, because neither a killed build nor one by Ninja has that step.

**Test.** `TestListedDirectoryWithNewNamesInEachBuildConverges` in `test/ninjaparity`. `TestManyRandomGraphs` had shown the needless rebuilds, and its gate was wrongly changed so that it no longer listed the build directory. It has its original gate again.

**Cost.** A part of clients-8 is open again. If the user changes a listed directory in the build directory during jobs of two consecutive builds, the second change is taken for the build's own.

[final-1](final-1.md) has replaced this fix: no listing in the build directory is recorded.
