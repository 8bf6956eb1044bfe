# storage-5: the digest of a tree depends on the producing node

Ids: storage-5, programs-5. Tier 1. Status: fixed

**Found by** two independent models, which tested artifacts and programs

**Symptom** A deterministic thread that has sent a tree diverges in its retry on another node.

**Cause** The manifest held whole references, with their node, producer and replica group.

**Fix** The manifest holds only identities. Its members are synced to the nodes that their digests select (storage-1), so readers need no hints and nothing needs regeneration. The format is unchanged, and a manifest with hints is read as before.

**Test** `TestArtifactsAfterTheLossOfTheirProducer` in `test/recovery`, case "tree digest is independent of the producer".

**Cost** Trees have other digests than in d0559017.
