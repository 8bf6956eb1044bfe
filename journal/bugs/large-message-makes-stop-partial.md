# large-message-makes-stop-partial: a thread that receives a large message cannot be stopped

Ids: large-message-makes-stop-partial. Tier 1. Status: open (no attempt yet)

**Found by** a tester of 59494dbc.

**Symptom.** While a thread received a dict of 600,000 entries in a loop, 13 of 24 pauses were partial.

**Cause.** The message has left the mailbox, so [its decoding is no safe point](core-14.md). It would have to be decoded before it is taken.

**Test.** `TestStopIsCompleteWhileALargeMessageIsDecoded` in test/stops is expected to fail, as a form of [K24](K24.md).
