# ninja-20: --targets-only left a requested link or thin archive unusable

Ids: ninja-20. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A requested link was dangling, and a thin archive lacked its members.

**Cause** Only the outputs of the requested edges were downloaded.

**Fix** A requested edge that writes a link or a thin archive cancels the omission.

**Test** `TestTargetThatRefersToOtherOutputsGetsThem` in `test/ninjaparity`.

**Cost** All outputs of such a build are downloaded.
