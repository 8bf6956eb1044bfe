# last-1: after one crash, a receive returned `None` at once

Ids: last-1. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [threads-37](threads-37.md).

**Symptom.** A rewound thread omitted a poll and read the lost output on another line. Its next receive got the result of that poll, and the build succeeded with `null`.

**Cause.** That fix treated a poll as omitted only after a call with the exact stack.

**Fix.** It is reverted, so threads-37 and [threads-38](threads-38.md) are open.

**Test.** `TestOmittedPollDoesNotAnswerAReceiveAfterAReadOnAnotherLine` (test/recovery).

**Cost.** Those two bugs.
