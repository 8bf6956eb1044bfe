# core-36: a private output was reported lost after a send of equal content

Ids: core-36. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread had sent an unrelated empty artifact. After a crash, it could not go back to a command that also had an empty output.

**Cause.** `FindPrivateOutput` compared sent handles with outputs by digest alone.

**Fix.** It compares their command hashes too. It still goes back to the first command with the lost digest.

**Test.** `TestOutputStaysPrivateIfOnlyEqualContentIsSent`.

**Cost.** None.
