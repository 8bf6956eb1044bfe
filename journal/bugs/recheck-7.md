# recheck-7: under `--label`, a test with a socket fails because of a name in TMPDIR

Ids: recheck-7. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of test suites. It is a regression of 36b316a3.

**Symptom** A test opens a socket and runs `mkdir -p $TMPDIR/suite`. If that directory exists on the client, the test is reported as failed, with that path as the reason.

**Cause** A run that has missed a file of the client cannot be trusted, and one that has used the network is not repeated, as in [recheck-1](recheck-1.md).

**Fix** None. An empty `TMPDIR` avoids it. The earlier fix stays, because accepting the run is the wrong pass of [clients-37](clients-37.md): `mkdir -p` makes the same call on a node as a `mkdir` that would fail on the client.

**Test** `TestLabelledTestWithASocketPassesBesideAnExistingTemporaryDirectory` in `test/suites` is expected to fail.

**Cost** None.

**End** Fixed: see [tests on nodes](../tests-on-nodes.md).
