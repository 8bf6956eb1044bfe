# partitions-3: checkpoints fail for good after a handled loss

Ids: partitions-3. Tier 2. Status: fixed

**Found by** an independent model that tested network faults

**Symptom** After `read_artifact(check = False)` has returned `None`, every `save_checkpoint` and `continue_as` fails with "artifact is lost".

**Cause** A checkpoint syncs every handle in the history, and failed on the first lost one.

**Fix** It skips an artifact that neither regeneration nor a rewind can restore. No retry could restore it either, and any use of it still fails. Its lineage record stays.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "checkpoint after a handled loss".

**Cost** None.
