# ninja-9: --targets-only links the old version of an input that falls back to the client

Ids: ninja-9. Tier 1. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** An input with a second hard link ran again on the client, and the target kept the old file's content, with exit code 0.

**Cause** A requested target was installed at once, without the check that its inputs had not run again.

**Fix** A target is downloaded at once, but installed only when all jobs are idle and its prerequisites have settled. The others are omitted only after that. Any repetition of an accepted edge cancels the omission, so that the ordinary checks apply.

**Test** `TestTargetUsesTheNewInputsAfterAFallback` in `test/ninjaparity`. The helper `startUntilCopyIsAccepted` took the early installation for its signal, and now reads `--explain`.

**Cost** Targets appear at the end of the build. After a repetition, all outputs are downloaded.
