# core-60: a restarted thread diverges on a `math` result of another processor

Ids: core-60. Tier 2. Status: fixed

**Found by** an independent model that tested the core.

**Symptom.** A thread spawns a child with `math.exp(12 / 7.0)`, moves to a node without fused multiply-add, and is restarted. It diverges in the last digit.

**Cause.** `PlanRewind` dropped the recorded results, so the new attempt computed them again.

**Fix.** The results are redo steps with a hash of the function and its arguments. A call takes the result of an equal one before the next effect (internal/threads/shard/number_redo.go).
They have their own offset: as ordinary optional steps, an added call could have skipped a time that the thread must repeat.

**Rejected on paper.** A map of all results needs unbounded memory, and an unbounded search takes quadratic time in an attempt with other arguments.

**Test.** `TestRetryOnAnotherProcessorRepeatsMathResults` (test/recovery).

**Cost.** Each inexact `math` call takes 10 more bytes of history, and a restart copies those steps. Not measured otherwise.

**Left.** The search ends 256 steps after the first unused result. `TestNumberIsRepeatedAfterManyOmittedCalls` (internal/threads/shard) is expected to fail.
A line with such a number that follows the last effect can also appear twice, with different digits.

**Closed.** Fixed by [matching calls by site and occurrence](../call-matching.md). The expected failures are ordinary tests.
