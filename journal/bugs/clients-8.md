# clients-8: A remote edge is not run again after three changes of directories that it has used or listed

Ids: clients-8. Tier 1. Status: open

**Found by** an independent model that tested the clients.

**Symptom.** A remote edge is not run again, as under Ninja, when a directory that it only examined is removed, a listed entry changes its type, or a listed directory inside the build directory gains a file.

**Trigger.** A `--remote` script, and then: (a) a directory that it has examined with `test -e` is removed; (b) an entry of a listed directory changes from a file to a directory; (c) a listed directory inside the build directory gains a file, which covers every listing of an in-source build.

**Cause** (from reading d0559017, not confirmed). (a) `userfiles/job.go verifyFacts` leaves directories out of `UsedPaths`. (b) `ninjabuild/reasons.go computeFingerprint` hashes names without types. (c) `ninjabuild/versions.go listVersions` drops all listings below the build directory.

**Fix.** None. Nobody has attempted one yet.

**Test.** `TestRemoteEdgeRunsAfterAnExaminedDirectoryIsRemoved`, an expected failure. It covers case (a); all three still reproduce.
