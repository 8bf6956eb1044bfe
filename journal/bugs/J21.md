# J21: `get_time_ms` goes backwards within a retry

Tier 1. Status: open

**Found by** [the design of call matching](../call-matching.md).

**Symptom.** A retry makes a new call, and then repeats one of the earlier attempt, which returns less.

**Cause.** A new call returns the present, and a repeated one its earlier result, which another thread may have seen.

**Not attempted.** Raising the repeated result makes the retry diverge. Holding a new result below the next repeated one hangs a loop that waits for the clock, and shortens a sleep between two new calls.
No reviewer has checked that argument, and it leaves room for a fix where the retry does not wait.

**Test.** `TestTimeDoesNotGoBackwardsInARetry` (test/recovery) is expected to fail.
