# operator-53: a command that could not create its output on one bad disk failed the build
Ids: operator-53. Tier 2. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** With no free inodes on one node, a command exited with code 0 and without its output, and was not repeated.

**Cause.** `runCommand` waited for a move of its thread only after a non-zero exit code.

**Fix.** It waits after a missing output too. The check of operator-52 also covers inodes.

**Test.** `TestCommandThatIgnoresALackOfInodesIsADiskFailure` (test/operations) covers that check. The wait after a missing output on an unwritable disk has no test of its own.

**Cost.** On a short disk, the failure for a missing output comes up to 5 s later.
