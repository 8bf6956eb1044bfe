# J60: a FIFO as an output counts as absent

Ids: J60. Tier 3. Status: fixed

**Found by** a comparison with Buildbarn.

**Symptom** An action whose declared output was a FIFO succeeded without it.

**Cause** A node leaves FIFOs and sockets out of the changes.

**Fix** A node refuses one among the declared outputs, and the run on the client gives `INVALID_ARGUMENT`. With a platform property, the code is `FAILED_PRECONDITION`. The long link target was fixed before.

**Test** `TestFIFOAsAnOutputIsInvalid`.

**Cost** None.
