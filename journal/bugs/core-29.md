# core-29: regeneration runs another command that produced equal content

Ids: core-29. Tier 2. Status: fixed

**Found by** an independent model that tested the core

**Symptom** A thread's second command writes the same bytes as its first, which cannot be repeated. The second one's output is reported lost.

**Cause** A handle did not say which call had produced it. The first fix of storage-13 added only the thread.

**Fix** A handle has a hash of its command's request, which selects the lineage record. The request has the handles of the inputs with their hashes, so records cannot form a cycle, and the special cases for copies are gone. A value that held two equal artifacts carried only the first one's origin, because equal values must have equal encodings for a restart. The other origins now travel beside the encoding (`Value.variant_indexes`), and a restart's comparison ignores them.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "command after the same thread's command with equal content", and `TestEqualOutputsInOneValueKeepTheirOwnCommands`. `TestEqualArtifactsKeepTheirOrigins` and `TestValueEqualityIgnoresVariantsOfArtifacts` cover the encoding.

**Cost** 9 bytes in each handle of an output, and one SHA-256 of each request that has outputs. A value carries, and a checkpoint or result syncs, one handle for each origin instead of one for each content. A lost output whose command is not reproducible no longer benefits from an equal, reproducible one earlier in its value.

**At the size limit** The first fix left out origins that would take a value beyond 16 MiB. The handles now have a limit of their own, also 16 MiB, so an encoded value can have twice that size. A value with more than about 243,000 origins is refused with an error, like one with 262,000 different artifacts. `TestEqualArtifactsKeepTheirOriginsAtTheSizeLimit` and `TestValueWithTooManyOriginsIsRefused` failed before.
