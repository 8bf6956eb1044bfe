# core-29: regeneration runs another command that produced equal content

Ids: core-29. Tier 2. Status: partly fixed (equal outputs that travel in one value share the first one's command)

**Found by** an independent model that tested the core

**Symptom** A thread's second command writes the same bytes as its first, which cannot be repeated. The second one's output is reported lost.

**Cause** A handle did not say which call had produced it. The first fix of storage-13 added only the thread.

**Fix** A handle has a hash of its command's request, which selects the lineage record. The request has the handles of the inputs with their hashes, so records cannot form a cycle, and the special cases for copies are gone. A value that holds two equal artifacts still carries only the first one's origin, because equal values must have equal encodings for a restart. `TestEqualOutputsInOneValueKeepTheirOwnCommands` shows that as an expected failure.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "command after the same thread's command with equal content".

**Cost** 9 bytes in each handle of an output, and one SHA-256 of each request that has outputs.
