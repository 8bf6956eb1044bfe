# threads-21: a retry sends the message at which a rewound run has diverged

Ids: threads-21. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** A thread goes back for a lost log, a repeated `mkdir` fails, and the thread sends an error message and fails. The build succeeds with `retries = 0` and fails with `retries = 1`.

**Cause.** After the fix of [threads-17](threads-17.md), the divergence started a retry. That did not have to repeat the receive before a printed line, so the send was a new effect and committed the rewind.

**Fix.** The retry must repeat the same steps as the rewound run, as [threads-15](threads-15.md) describes. It diverges too, and the rewind is undone.

**Test.** `TestRetryOfARewindDoesNotSendADivergentMessage` (test/recovery).

**Cost.** A thread that cannot repeat those receives continues from the loss, as without retries. If the loss then fails it, it has an ordinary retry; if it passes the lost handle on, the reader fails. [threads-26](threads-26.md) has narrowed that.
