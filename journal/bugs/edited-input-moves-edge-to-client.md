# edited-input-moves-edge-to-client: an input that changes before its upload moves the command to the client

Ids: edited-input-moves-edge-to-client. Tier 2. Status: fixed

**Found by** a test for [V10](V10.md), which rewrites its script during a build.

**Symptom** The command left the pool with "neither the pool nor the client has its content", instead of running again with the new file. An action with a platform property cannot leave the pool.

**Cause** The lookup failed before it had ended at the file, so the report listed the file only as something other than a directory. The client did not compare the stale fact.

**Fix** A file that the node cannot provide is reported with its whole fact.

**Test** `TestEdgeRunsAgainIfAnInputChangesBeforeItsUpload`.

**Cost** None.
