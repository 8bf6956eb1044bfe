# stops-17: a new node runs no thread under a controller of b6c9d710

Ids: stops-17. Tier 2. Status: fixed

**Found by** an independent model that tested the fix of [stops-13](stops-13.md).

**Symptom.** One node of a pool of the unreleased commit b6c9d710 is upgraded. It is healthy, but a build with a thread there hangs. Releases have another protocol version, and were not affected.

**Cause.** d729fd6c added timestamps within wire protocol 6. Without them every directive seems late, and the old controller ignores the request for a new reading.

**Fix.** The wire protocol is version 7, so the handshake refuses this combination.

**Test.** `TestDialIsRefused` dials with version 6.

**Cost.** A pool with protocol 6 has no rolling upgrade.
