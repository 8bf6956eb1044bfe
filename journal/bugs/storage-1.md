# storage-1: a synced tree loses its files in one crash

Ids: storage-1, programs-15. Tier 1. Status: fixed

**Found by** two independent models, which tested artifacts and programs

**Symptom** `sync_artifact` of a tree returns, the node that produced one of its files dies, and `run_in_tree` reports that file lost.

**Cause** A sync covered only the tree's manifest.

**Fix** `write_tree` syncs the parent and the new files before it writes the manifest. By induction, syncing a manifest covers the whole tree, through `sync_artifact`, a checkpoint or a build's result. Walking the chain at each sync was rejected: it needs producers in the manifest, which storage-5 forbids.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "synced tree keeps its files and parents".

**Cost** `write_tree` waits for a sync, and its files keep three copies for the retention time even if the tree is never synced. Not measured. Ninja builds and tests do not use `write_tree`.
