# clients-34: a step over the end of a build gave a stop without threads

Ids: clients-34. Tier 3. Status: open

**Found by** an independent model that tested the clients.

**Symptom** A step over the end of `main` gave a `stopped` event with an empty list of threads, and the build then ended without a resume.

**Cause** The end of a stepping thread is a hit, whose stop raced with the end of the build.

**Fix** One attempt made the end of `main` no hit. It hung builds whose other threads outlive `main` ([threads-5](threads-5.md)), and was undone. The coordinator would have to omit a stop without a live thread.

**Test** `TestStepOverTheEndOfMainGivesNoStop` in `test/dap` allows the failure.

**Variant** `main` can end before the stop for the end of another thread reaches it, as in 1 of 8 steps over the last edge of a Ninja build. `TestStopAfterTheLastEdgeHasAThread` allows that failure.
