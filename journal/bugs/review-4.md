# review-4: TAP was read from both streams, and not validated

Ids: review-4, review-12, reports/tap_invalid_stream. Tier 1. Status: fixed

**Found by** an independent model that read the code against its dependencies, and an independent model that wrote inputs after public bug reports.

**Symptom** A line on stderr hid `not ok`. Duplicate numbers and second plans passed.

**Cause** One pipe had both streams, and the parser only counted results.

**Fix** Such a test has two pipes. Only a plain, numbered success is accepted directly. Meson's own parser evaluates every other stream, since its rules differ between versions.

**Test** `TestProtocolsAndVariablesFollowMeson` and `TestRandomSuiteHasTheResultsOfMeson` in `test/suites`.

**Cost** One start of Meson for each such stream. The output shows stderr after stdout.
