# core-34: after one crash, save_checkpoint or continue_as fails a good build with a divergence, for an output that is never used again

Ids: core-34. Tier 2. Status: open

**Found by** an independent model that tested the core.

**Symptom.** After a crash, `save_checkpoint` or `continue_as` can fail with a divergence error if the thread has sent the content of a lost output that is not reproducible.

**Cause.** From reading: `syncCheckpointArtifacts` (internal/node/artifacts.go) calls `rewindToLostOutput` for every lost private output, also if sends or spawns follow the command. `FindPrivateOutput` (shard/history.go) looks only for sent handles, not for sent content or stdout. The same function skips an output that it cannot rewind to (partitions-3), which would have been right here.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
