# core-11: the cut was wrong for a thread that had moved

Ids: core-11. Tier 1. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** With the first node of a moved receiver silent, messages that it had received were listed as pending, and others twice.

**Cause.** The merge judged a message by its first hop only, which is the shard that forwards it.

**Fix.** A moved thread reports the last sequence that has reached its mailbox from each sender. That decides when the forwarding shard is not stopped. As for any receiver, a message that only a silent node holds is left out (K14).

**Test.** `TestMessagesToAMovedThreadAreListedOnceBesideASilentForwarder`.

**Cost.** A thread that has moved or still can keeps one counter for each sender. Not measured. Delaying the forwarder's acknowledgement until the host's was rejected: two shards that forward to each other would deadlock.
