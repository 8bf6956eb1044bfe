# clients-8: A remote edge is not run again after three changes of directories that it has used or listed

Ids: clients-8. Tier 1. Status: partly fixed (open for a change in the build directory that a command may have made)

**Found by** an independent model that tested the clients.

**Symptom.** A remote edge is not run again, as under Ninja, when a directory that it only examined is removed, a listed entry changes its type, or a listed directory inside the build directory gains a file.

**Trigger.** A `--remote` script, and then: (a) a directory that it has examined with `test -e` is removed; (b) an entry of a listed directory changes from a file to a directory; (c) a listed directory inside the build directory gains a file, which covers every listing of an in-source build.

**Cause.** (a) `userfiles/job.go verifyFacts` leaves directories out of `UsedPaths`. (b) `ninjabuild/reasons.go computeFingerprint` hashes names without types. (c) `ninjabuild/versions.go listVersions` drops all listings below the build directory.

**Fix.** A run records the directories that it has found. The version of a listing covers the names and types that the command has seen (`ninjabuild/listings.go`).

**Test.** `TestRemoteEdgeRunsAfterAnExaminedDirectoryIsRemoved` and `TestRemoteEdgeRunsAfterAListedDirectoryChanges` in `test/ninjaparity`.

**Cost.** The state has more paths; not measured.

The first version counted the outputs of dyndep files as new entries (`TestOutputOfADyndepFileDoesNotChangeAListing`). It also counted the listings of an edge's own output directory, which a local run inherited, as seed 17 of `TestManyRandomGraphs` showed. The fix also caused files-7, files-8 and files-12.

**Second fix.** Listings in the build directory were dropped for [final-1](final-1.md), and are recorded again, without the outputs of edges. The end of a plan accepts what has changed during it, and a scan what Ninja or a killed build may have changed, unless a new file was born outside all commands (`ninjabuild/changed_paths.go`). An edge that then runs gets its temporary files back by the fix of [final-5](final-5.md). `TestRemoteEdgeRunsAfterTheUserAddsAFileToAnOutOfSourceBuildDirectory` and `temporary_paths_test.go` show it. The cost is that a file which another tool leaves in a listed build directory, as `ctest` does, runs the edge once.

**What is left.** As under Ninja, these changes of a listed directory in the build directory are missed:

- A file that the user adds during a local command. Had the command created it, all evidence would be equal, and the edge must then not run ([files-8](files-8.md), [final-3](final-3.md)). The case `local` of `TestFileAddedToTheBuildDirectoryDuringALaterCommand` is expected to fail.
- A removal, a rename or a new directory during a build, or between two builds between which Ninja has run an edge or a build was killed. Nothing records the time of a removal.
- Any change, if the edge's command itself removes a file. Another run would lack that file, and its creator is unknown.
