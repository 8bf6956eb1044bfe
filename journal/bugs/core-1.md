# core-1: `send_message` blocked below its window

Ids: core-1, programs-3. Tier 2. Status: fixed

**Found by** an independent model that tested stops, messages and logs.

**Symptom.** A correct build deadlocked with 3.06 MiB of unreceived messages.

**Cause.** A receiver returned credit only in batches of 1 MiB.

**Fix.** The message that fills a window says how much credit its sender needs. The receiver returns what it has at once, until that is covered.

**Test.** `TestSenderBlocksOnlyAtItsWindowOfUnreceivedMessages`.

**Cost.** A sender that stays at its window gets a credit for each round trip instead of for each MiB. Not measured.
