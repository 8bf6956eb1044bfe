# ninja-19: one suspended client hangs other builds

Ids: ninja-19, ninja-18. Tier 2. Status: fixed

**Found by** an independent model that tested Ninja builds.

**Symptom** After Ctrl-Z on one `allstop ninja`, other builds waited for a CPU slot, or for a file at a path that the suspended client was uploading.

**Cause** A command waits for its client's answers in its slot. A node also held the lock of a cached file, which all users share, while it waited for one client's upload.

**Fix** A build lends its slots to other builds while an answer of its client is 2 s overdue. A file is created under a lock of its build, and the shared lock is taken only to look it up and to add it.

**Test** `TestSuspendedClientHoldsNoSlot` in `test/ninjapool`, and `TestFileThatOneBuildWaitsForBlocksNoOtherBuild` in `internal/exec/fileview`.

**Cost** Two builds that need a new file at once both fetch it. During a long upload, and for a while after a continuation, a node may run more commands than it has slots, as after a stop. Not measured.
