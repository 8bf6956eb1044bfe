# reports/meson_serial_test_order: serial tests were reordered

Ids: reports/meson_serial_test_order, reports/meson_serial_test_priority, reports/ctest_serial_default. Tier 2. Status: fixed

**Found by** an independent model that wrote inputs after public bug reports.

**Symptom** A serial test ran before the one whose output it read.

**Cause** `is_parallel: false` only excluded other tests, and `CTEST_PARALLEL_LEVEL=1` was ignored.

**Fix** A serial test of Meson follows all earlier tests and precedes all later ones. A parallel level of 1 chains the tests in the tool's order.

**Test** `TestProtocolsAndVariablesFollowMeson` and `TestParallelLevelOfOneKeepsTheOrderOfCTest` in `test/suites`.

**Cost** Long tests can no longer start ahead of a serial one. Not measured.
