# J21: `get_time_ms` goes backwards within a retry

Tier 1. Status: open

**Found by** [the design of call matching](../call-matching.md).

**Symptom.** A retry makes a new call, and then repeats one of the earlier attempt, which returns less.

**Cause.** A new call returns the present, and a repeated one its earlier result, which another thread may have seen.

**Not attempted.** Raising the repeated result makes the retry diverge. Holding a new result below the next repeated one hangs a loop that waits for the clock, and shortens a sleep between two new calls.
A second design, also on paper, gives a new call the next repeated result, and later new calls that plus the time since. No loop hangs then. But a sleep counts from the reading before it, so one after such a reading would end early,
unless the event log marked the reading for a recovery. A retry that omits the repeated call would get a past time where it now gets the present. And time would still go backwards if the retry waits longer than its earlier attempt did, or swaps two calls.

**Test.** `TestTimeDoesNotGoBackwardsInARetry` (test/recovery) is expected to fail.
