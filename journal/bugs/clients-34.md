# clients-34: a step over the end of a build gave a stop without threads

Ids: clients-34. Tier 3. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A step over the end of `main` gave a `stopped` event with an empty list of threads, and the build then ended without a resume.

**Cause** The end of a stepping thread is a hit, whose stop raced with the end of the build.

**Fix** One attempt made the end of `main` no hit. It hung builds whose other threads outlive `main` ([threads-5](threads-5.md)), and was undone.
Now the coordinator does not publish the stop of a step if it is complete and has no thread. The step continues to the end of the build. A partial stop is still published, since a late node may have threads, and so is one that a pause requires.

**Test** `TestStepOverTheEndOfTheLastThreadResumesTheBuild` in `internal/stop/epoch`, and `TestStepOverTheEndOfMainGivesNoStop` in `test/dap`.

**Variant** `main` can end before the stop for the end of another thread reaches it, as in 1 of 8 steps over the last edge of a Ninja build. `TestStopAfterTheLastEdgeHasAThread` covers that.

**Cost** None.
