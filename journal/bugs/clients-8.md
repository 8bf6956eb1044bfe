# clients-8: A remote edge is not run again after three changes of directories that it has used or listed

Ids: clients-8. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom.** A remote edge is not run again, as under Ninja, when a directory that it only examined is removed, a listed entry changes its type, or a listed directory inside the build directory gains a file.

**Trigger.** A `--remote` script, and then: (a) a directory that it has examined with `test -e` is removed; (b) an entry of a listed directory changes from a file to a directory; (c) a listed directory inside the build directory gains a file, which covers every listing of an in-source build.

**Cause.** (a) `userfiles/job.go verifyFacts` leaves directories out of `UsedPaths`. (b) `ninjabuild/reasons.go computeFingerprint` hashes names without types. (c) `ninjabuild/versions.go listVersions` drops all listings below the build directory.

**Fix.** A run records the directories that it has found. The version of a listing covers the names and types that the command has seen (`ninjabuild/listings.go`).

**Test.** `TestRemoteEdgeRunsAfterAnExaminedDirectoryIsRemoved` and `TestRemoteEdgeRunsAfterAListedDirectoryChanges` in `test/ninjaparity`.

**Cost.** The state has more paths; not measured.

The first version counted the outputs of dyndep files as new entries (`TestOutputOfADyndepFileDoesNotChangeAListing`). It also counted the listings of an edge's own output directory, which a local run inherited, as seed 17 of `TestManyRandomGraphs` showed. The fix also caused files-7, files-8 and files-12.

**What is left.** A file that the user adds in the build directory does not run an edge that has listed its directory, as under Ninja. That part of the fix was undone, at the top level for files-8 and then wholly for [final-1](final-1.md). `TestRemoteEdgeRunsAfterTheUserAddsAFileToAnOutOfSourceBuildDirectory` is expected to fail. The costs of files-7 and files-8 name the cases in which a change by the user is taken for that of an edge.

**Failed attempt.** With that of [final-5](final-5.md), listings in the build directory were recorded again, and a file that was born outside all commands ran the edge. The edge then read the outputs of later ones ([files-19](files-19.md)), and a killed build still hid new files ([files-18](files-18.md)). It was reverted.

**End of clients-8.** Fixed, by [the rules for rebuilds](../rebuild-rules.md): `TestRemoteEdgeRunsAfterAListedDirectoryChanges`.

**End.** Fixed: see [rebuild-rules](../rebuild-rules.md), which names the present test.
