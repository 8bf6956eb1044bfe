# repeated-crash-fails-good-build: a repeated crash under a new name fails a good build
Ids: repeated-crash-fails-good-build. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A script tolerates the crash of a probe that `mktemp` names. If the node dies at the stop for it, the build fails with "did not repeat the crash".

**Cause.** A crash was identified by the name of its process.

**Fix.** It is also repeated by a program whose first 64 KiB are equal. That does not apply to a script, whose interpreter other scripts share. A program that has both another name and another content in each run still counts as another.

**Test.** `TestCrashIsRepeatedByAProgramWithItsNameOrContent` (internal/node/executor).
