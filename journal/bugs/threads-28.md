# threads-28: a crash during a stop fails a good build for its memory

Ids: threads-28. Tier 2. Status: fixed

**Found by** an independent model that tested the fixes of recovery and of the interpreter.

**Symptom.** 60 threads each read 100 kB, and then create and drop 30 MB. A node is killed in a stop, and the build fails at the heap limit of 512 MiB.

**Cause.** A granted reservation grew without a wait. All replays got a small one for the read, and then created their large values together, so the limit of [core-61](core-61.md) delayed none.

**Fix.** The reservation of a recovering thread that outgrows the budget is revoked, and waits at the front of the queue. A waiting thread holds no reservation, so there is no deadlock.

**Test.** `TestBackgroundReservationsGrowOnlyWithinTheBudget` (internal/node/scheduler).

**Cost.** Such replays run one after another, and the stop can stay partial as in core-61.
