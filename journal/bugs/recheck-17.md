# recheck-17: a good command fails if the disk is briefly full during each of its runs

Ids: recheck-17. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 9f3278db.

**Symptom** Another program filled a node's disk for 0.3 s, three times. `sleep 5` failed its build with "its outputs may be truncated".

**Cause** A run during which the disk was full is discarded, and the node repeated a command only once.

**Fix** The node repeats it up to three times while it measures a full disk in each run, and a test that has used the network only once. Without a limit, a command that fills the disk itself would never end. 9f3278db stays, because accepting the last run is the silent truncation of [operator-52](operator-52.md), which is worse.

**Test** `TestCommandSucceedsAfterTwoRunsWithAFullDisk`, and the expected failure `TestCommandSucceedsAfterFourRunsWithAFullDisk`, in `test/operations`. The original case passed in three of four trials. In the other, on a loaded host, it failed after two runs; the second probably ended during a shortage.

**Cost** Such a command runs up to four times instead of twice.

**End.** Fixed: only a refused write repeats a command. See [command-volumes.md](../command-volumes.md).
