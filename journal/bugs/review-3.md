# review-3: properties and settings were ignored

Ids: review-3, review-5, reports/resource_groups, reports/meson_gtest_protocol, clients-13. Tier 1. Status: fixed

**Found by** an independent model that read the code against its dependencies, and an independent model that wrote inputs after public bug reports.

**Symptom** Tests passed although `exe_wrapper`, the protocol `rust`, `expected_exitcode` or `TIMEOUT_AFTER_MATCH` would have failed them. Patterns matched other text than under `ctest`.

**Cause** Whatever was not implemented was dropped.

**Fix** Meson's runner supplies the command and the timeout, and an unknown attribute or protocol is refused by name. `ctest` itself runs a test with an unknown or invalid property, with resource groups, or with a script that lacks `#!`. Patterns match bytes, in lines as `ctest` normalizes them.

**Test** `TestPatternsAndPropertiesFollowCTest`, `TestScriptsOfTheProjectRunAsUnderCTest`, `TestCrossCompiledTestRunsBelowItsWrapper`, `TestProtocolsAndVariablesFollowMeson`, and the two seeded tests `TestRandomSuite*` in `test/suites`. They ran with CMake 3.25.1 and 4.4.4, and Meson 1.0.1 and 1.12.0.

**Cost** A delegated test runs on the client, and a stop counts against its timeout. New versions of CMake also list a project's own properties, which delegates those tests. The script uses Meson's internal classes, and versions before 1.0 were not tried.

**Real suites** `TestRealSuite` gave the verdicts of the project's tool for Jansson (CMake, 219 tests) and inih (Meson, 18 tests), before and after all fixes of the test runner. Every test still ran on a node. The times are those of the second run, on three cores of a host with a load average near 100, and include the other changes since d0559017.

| Suite | d0559017, s | After, s |
|---|---|---|
| Jansson | 2.4, 1.9, 2.6 | 3.3, 2.7, 3.2 |
| inih | 0.4 | 1.4, 0.8 |
