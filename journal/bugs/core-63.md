# core-63: a sender blocks below its limits while its receivers wait for a node

Ids: core-63. Tier 3. Status: open

**Found by** an independent model that tested the core.

**Symptom.** While no live node has a label, the 16th message or spawn argument of 1 MiB for threads with that label blocks all threads of the sending shard, until such a node appears.

**Cause.** `IsOutboxFull` counts the envelopes for a shard without an owner.

**Attempt.** Without that check the program ends as it should, but 400 such messages raised the peak resident memory of the sender's node to 1.6 GiB, where no node had more than 142 MiB with it. Nothing else bounds that memory, which other builds share, so the check stays. A fix has to spill outboxes to segments, which changes the shard's image, retransmission and the listing of pending messages.

**Test.** `TestSenderContinuesWhileItsReceiversWaitForANode` (test/operations), expected to fail.
