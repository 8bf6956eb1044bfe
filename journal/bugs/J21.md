# J21: `get_time_ms` goes backwards within a retry

Tier 1. Status: open

**Found by** [the design of call matching](../call-matching.md).

**Symptom.** A retry makes a new call, and then repeats one of the earlier attempt, which returns less.

**Cause.** A new call returns the present, and a repeated one its earlier result, which another thread may have seen.

**Two failed attempts.** Both were built, and ran three programs once each on three nodes. In each, the retry adds code before a repeated reading, which it sends.

| The retry adds | Today | Raise the repeated result to the last one | Give a new call the next repeated result |
|---|---|---|---|
| One reading | Goes backwards | Fails: diverged | Right |
| A loop that waits 200 ms for the clock | Goes backwards | Fails: diverged | Hangs, until it was killed after 5 s |
| `sleep_ms(200)` between two readings | Goes backwards | Fails: diverged | The readings are 0 ms apart |

Each makes a program fail or hang that succeeds today, so neither was kept.

**No fix covers every case.** Let an attempt send two readings that are 1 ms apart, and its retry add `sleep_ms(200)` and a reading between them. Other threads have seen both, so they must stay.
The new reading cannot be 200 ms after the first and also no later than the second.

A third design, on paper, gives a new call the next repeated result, and later new calls that plus the time since. No loop hangs then. But a sleep counts from the reading before it, so one after such a reading would end early,
unless the event log marked the reading for a recovery. A retry that omits the repeated call would get a past time where it now gets the present. And time would still go backwards if the retry waits longer than its earlier attempt did, or swaps two calls.

**Test.** `TestTimeDoesNotGoBackwardsInARetry` (test/recovery) is expected to fail.
