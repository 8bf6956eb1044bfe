# signals-14: a network test that printed ENOSPC in both runs passed with an empty output

Ids: signals-14. Tier 1. Status: fixed

**Found by** an independent model that tested interrupts and timeouts. Release d0559017 has it too.

**Symptom** The case of [recheck-26](recheck-26.md), with a full disk during the repetition too. The test passed, and `report` was empty.

**Cause** The node repeats a network test only once, and `checkIgnoredWriteErrors` ignored a shortage that had ended even if the test had printed the text of ENOSPC.

**Fix** A run that prints that text ends with an error if the disk was measured as full while it ran.

**Test** `TestRepeatedNetworkTestWithAFullDiskYieldsNoTruncatedOutput` in `test/operations`.

**Cost** Such a test fails with "its outputs on node NAME may be truncated", even if they are complete.
