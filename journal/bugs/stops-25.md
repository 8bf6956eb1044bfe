# stops-25: a node that was suspended across two close resumes ran at a stale clock reading

Ids: stops-25. Tier 1. Status: fixed

**Found by** an independent model that tested the fix of [stops-23](stops-23.md).

**Symptom.** A node on a fast link was suspended across two resumes within 1 s. `get_time_ms` lagged by 530 to 700 ms in 14 of 15 rounds, and a reply after `sleep_until_ms(get_time_ms() + 1000)` arrived after 308 to 405 ms.

**Cause.** With that fix, `deferStaleRun` kept its request for a reading across a stop, so the second resume counted as the answer at any delay below 1 s.

**Fix.** The fix of stops-23 is reverted: a late resume after a stop makes a new request.

**Test.** `TestSecondLateResumeDoesNotOpenTheGateAtAStaleReading` in `internal/node/gate`.

**Cost.** stops-23, of tier 2, is wholly open again.
