# large-message-makes-stop-partial: a thread that receives a large message cannot be stopped

Ids: large-message-makes-stop-partial. Tier 1. Status: fixed

**Found by** a tester of 59494dbc.

**Symptom.** While a thread received a dict of 600,000 entries in a loop, 13 of 24 pauses were partial.

**Cause.** The message had left the mailbox, so [its decoding was no safe point](core-14.md).

**Fix.** A message of 1 MiB or more is decoded while it is still in the mailbox, with the thread at a safe point inside `receive_message`. A stop shows the message as pending.
A replay decodes it after the call, and positions in the log are step counts. So the early decoding only records its charges, and the thread applies them after the call, with the same polls.

**Test.** `TestStopIsCompleteWhileALargeMessageIsDecoded` in test/stops, and `TestPreparedMessageHasTheStepCountsOfAReplay` in internal/language/interpreter.

**Cost.** That decoding ends the thread's turn, so a breakpoint just after it can hit in the next epoch.

**Retries.** One that repeated an earlier attempt's `receive_message` still decoded the message after the call. It now takes the same path: `TestStopIsCompleteWhileARepeatedLargeMessageIsDecoded`.
