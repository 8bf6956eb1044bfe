# threads-16: a dump shows wrong variables with a new client and nodes of 482894e7

Ids: threads-16. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of recovery.

**Symptom.** A newer client submits a build to a pool of the unreleased commit 482894e7. Its dump shows an earlier value of a loop variable. Releases have another protocol version, and were not affected.

**Cause.** The fix of [threads-11](threads-11.md) added `has_index_hooks` within wire protocol 5. Those nodes preserve the field but ignore it, so their step counts lack the hooks that a replay adds.

**Fix.** The wire protocol is version 6, so the handshake refuses this combination.

**Test.** `TestDialIsRefused` dials with version 5.

**Cost.** A pool with protocol 5 has no rolling upgrade. Dumps that such a combination has already written stay wrong.
