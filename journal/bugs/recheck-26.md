# recheck-26: a network test that printed ENOSPC passed with an empty output

Ids: recheck-26. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 669aa099, and release d0559017 has it too.

**Symptom** The disk was full while a test under `--label` ran `seq 500000 >report; sleep 4`. It passed, and `report` was empty.

**Cause** The node ignored the text of ENOSPC in the output of a test that had used the network.

**Fix** The node repeats it once, as it did before 669aa099. An error that the test hides is [operator-52](operator-52.md). This missed a disk that is full during the repetition too ([signals-14](signals-14.md)).

**Test** `TestNetworkTestThatReportsNoSpaceYieldsNoTruncatedOutput` in `test/operations`.

**Cost** Such a test sends its requests again, even if no write has failed ([recheck-18](recheck-18.md)).
