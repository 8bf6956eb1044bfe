# dump-of-large-ninja-build-is-unreadable: the dump of a large Ninja build did not open

Tier 3. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** A dump with 350,000 edges was written, and then refused as damaged.

**Cause.** The reader limited each top-level field to 128 MiB, also the program with all its targets.

**Fix.** It decodes a larger program or snapshot element by element, so files that were refused now open.

**Test.** `TestProgramAboveTheFieldSizeIsDecoded` (internal/debug/dump).

**Cost.** None measured.
