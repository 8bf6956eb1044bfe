# clients-8: A remote edge is not run again after three changes of directories that it has used or listed

Ids: clients-8. Tier 1. Status: partly fixed (open for the top level of an out-of-source build directory)

**Found by** an independent model that tested the clients.

**Symptom.** A remote edge is not run again, as under Ninja, when a directory that it only examined is removed, a listed entry changes its type, or a listed directory inside the build directory gains a file.

**Trigger.** A `--remote` script, and then: (a) a directory that it has examined with `test -e` is removed; (b) an entry of a listed directory changes from a file to a directory; (c) a listed directory inside the build directory gains a file, which covers every listing of an in-source build.

**Cause.** (a) `userfiles/job.go verifyFacts` leaves directories out of `UsedPaths`. (b) `ninjabuild/reasons.go computeFingerprint` hashes names without types. (c) `ninjabuild/versions.go listVersions` drops all listings below the build directory.

**Fix.** A run records the directories that it has found. The version of a listing covers the names and types that the command has seen, also in the build directory (`ninjabuild/listings.go`). It leaves out the paths that the manifest declares in the build directory, whose presence depends on the order of edges.

**Test.** `TestRemoteEdgeRunsAfterAnExaminedDirectoryIsRemoved` and `TestRemoteEdgeRunsAfterAListedDirectoryChanges` in `test/ninjaparity`.

**Cost.** A command that lists a directory below the build directory, or that of an in-source build, runs again after an undeclared file has appeared there. The state has more paths; not measured.

The first version counted the outputs of dyndep files as new entries (`TestOutputOfADyndepFileDoesNotChangeAListing`). It also counted the listings of an edge's own output directory, which a local run inherited, as seed 17 of `TestManyRandomGraphs` showed. The fix also caused files-7, files-8 and files-12.

**What is left.** A file that the user adds at the top level of an out-of-source build directory does not run an edge that has listed it, as under Ninja. That part of the fix was undone for files-8, which gives the reason. `TestRemoteEdgeRunsAfterTheUserAddsAFileToAnOutOfSourceBuildDirectory` is expected to fail. The costs of files-7 and files-8 name the cases in which a change by the user is taken for that of an edge.
