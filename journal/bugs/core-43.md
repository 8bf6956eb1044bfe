# core-43: an output that had never left its thread was reported lost, if another output of its command had been sent

Ids: core-43. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread sent a command's reproducible object file, lost its node, and read that command's log, which has a time stamp. The read failed with "artifact is lost".

**Cause.** `FindPrivateOutput` refused a rewind if any output of the command had been sent.

**Fix.** The answer of a failed regeneration lists the digests that the command did produce. A sent output among them does not prevent the rewind.

**Rejected on paper.** Ignoring all other outputs. If a sent one is not reproducible, the rewind diverges, where the program could have handled the loss with `check = False`.

**Test.** `TestLiveThreadLosesAnOutputAfterASend` (test/recovery), case "read after a reproducible file", failed before the fix.

**Cost.** The digests in that answer. The fix caused threads-2.
