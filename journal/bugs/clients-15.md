# clients-15: delegated tests with equal names ran twice, in one directory

Ids: clients-15. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** Two directories had a test `smoke` that only `ctest` can run. Both ran twice in the second directory, and a failing suite passed.

**Cause** `-R` and `set_tests_properties` select all tests of a name.

**Fix** `-I` selects one of them, and only its directory is set. If a fixture has added only some of them to the selection, the suite is refused.

**Test** `TestDelegatedTestsWithEqualNamesRunOnceInTheirDirectories` in `test/suites`.

**Cost** That refusal.
