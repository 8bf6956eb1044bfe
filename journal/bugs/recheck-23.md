# recheck-23: another build that filled the disk failed a good test with a socket

Ids: recheck-23. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 669aa099.

**Symptom** A test under `--label` got ENOSPC before another build was killed for its disk use. It ran again on the client, where it failed or was named flaky.

**Cause** The node no longer repeated any test that had used the network, even a failed one.

**Fix** The node repeats it as it did before 669aa099.

**Test** `TestNetworkTestThatFailsWithNoSpaceIsRepeatedOnItsNode` in `test/operations`. It fills the disk with a file and kills no other build, so it covers only the repetition after ENOSPC.

**Cost** The run that failed for the full disk is not reported.
