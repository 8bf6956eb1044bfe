# storage-13: equal content shares a lineage record that cannot reproduce it

Ids: storage-13, programs-16. Tier 2. Status: fixed

**Found by** two independent models, which tested artifacts and programs

**Symptom** A lost `write_artifact` is not written again if a command of the same shard had produced equal content.

**Cause** A shard kept only the first lineage record of each digest.

**Fix** A write has a record of its own, which regeneration prefers. Commands have one for each digest and request (core-29). Trying all records of a digest was rejected, since they can depend on each other.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "write after a command with equal content" and the next.

**Cost** One more lineage record for each command that repeats another's output.
