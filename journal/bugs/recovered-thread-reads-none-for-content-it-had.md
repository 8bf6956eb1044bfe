# recovered-thread-reads-none-for-content-it-had: a replay read `None` for content that the thread had

Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** After two crashes, a replayed `read_artifact(check = False)` returned `None`, and the build succeeded with a result that contradicted its log.

**Cause.** The log omits content above 64 KiB, of which `RetainArtifact` kept only two copies. `replayCall` passed the loss to the program.

**Fix.** `RetainArtifact` waits for sufficient holders. A loss beyond that fails the thread, whatever `check` is.

**Test.** `TestCopiesOfGeneratedPoolsSurviveEveryToleratedFailure` (internal/store/artifact), `TestReplayFailsWithoutContentThatTheThreadHasRead` (test/recovery).

**Cost.** One round trip to the holders for a node's first read of such an artifact.
