# core-12: one logpoint in a loop made other builds' stops partial

Ids: core-12. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** Stops of another build were partial for up to 10 s, and the node's backlog grew until it closed its session.

**Cause.** Logpoints had no flow control, and each message was a frame on the bulk link that all builds share.

**Fix.** As in [core-8](core-8.md): a thread waits while its shard has 2 MiB of unsaved lines.

**Test.** `TestEachLogpointMessageIsShownOnce` covers the path. The delay of another build was checked only with the finder's script.

**Cost.** A logpoint in a loop slows its thread to the rate at which the log is saved.
