# V5: a chain of members takes exponential time

Ids: V5. Tier 2. Status: fixed

**Found by** reading.

**Symptom.** A logpoint with 21 members in a row had not compiled after 120 s.

**Cause.** The owner of `.` was compiled a second time if it was a pointer.

**Fix.** It is compiled once.

**Test.** `TestLogpointHasTheValueOfTheProgram/long_chain` in internal/exec/breakpoints.
