# storage-6: a retry diverges on the metadata of a command's result

Ids: storage-6. Tier 1. Status: fixed

**Found by** an independent model that tested artifacts and recovery

**Symptom** A thread that has sent the result of a `cache = True` command diverges in its retry, because its first attempt has filled the cache.

**Cause** `cached`, `reason`, `tools` and `duration_ms` are inputs like a time, but a restart did not repeat them. Ignoring them in the comparison would not do: a program can copy them into any value.

**Fix** A rewind keeps these fields as a redo step. Until the thread has repeated its last effect, the command runs again and its result gets the earlier fields.

**Test** `TestRetryRepeatsTheMetadataOfACachedCommand` in `test/recovery`.

**Cost** One small redo step for each command before the last effect. The trace shows the real run.
