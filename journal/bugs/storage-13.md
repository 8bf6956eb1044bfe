# storage-13: equal content shares a lineage record that cannot reproduce it

Ids: storage-13, programs-16. Tier 2. Status: fixed

**Found by** two independent models, which tested artifacts and programs

**Symptom** A lost `write_artifact` is not written again if a command of the same shard had produced equal content.

**Cause** A shard kept only the first lineage record of each digest.

**Fix** A write has a record of its own, which regeneration prefers. Commands have one for each digest and thread. A thread's first record of a digest depends only on earlier handles, so regeneration has no cycles; trying all records of a digest would have them.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "write after a command with equal content" and the next.

**Cost** One more lineage record for each thread that repeats another's output.
