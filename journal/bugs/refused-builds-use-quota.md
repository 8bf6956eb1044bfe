# refused-builds-use-quota: refused builds counted towards the stored quota

Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A user without a retained build stored 60 MiB, and could not build.

**Cause.** That of [the lockout](refused-builds-block-user.md).

**Fix.** The same. The pins of the upload expire with its reservation.

**Test.** `TestRefusedBuildLeavesNoUpload` (test/operations).

**Cost.** None measured.
