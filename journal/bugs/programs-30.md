# programs-30: a missing directory of the artifact store is reported as a missing output

Ids: programs-30. Tier 1. Status: fixed

**Found by** a model that read the executor's code

**Symptom** After `artifacts/temporary` is removed from a node's data directory, a command that has written its output exits with 0 and lacks that output. With `check = False`, the build succeeds with that result.

**Cause** `storeOutputs` took every `ENOENT` for a missing output, also that of the store.

**Fix** Only the opening of the output can report it missing. Any other error fails the operation, which first waits for its thread to leave the broken disk. The outputs of a failed command still count as missing after any error.

**Test** `TestMissingStoreDirectoryIsNotReportedAsMissingOutput` in `test/recovery`.

**Cost** None.
