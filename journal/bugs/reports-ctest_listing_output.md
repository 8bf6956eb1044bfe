# reports/ctest_listing_output: the listing of tests failed, had side effects, or resolved programs too early

Ids: reports/ctest_listing_output, reports/invalid_fail_pattern, reports/ctest_post_test_command, reports/program_built_by_fixture. Tier 2. Status: fixed

**Found by** an independent model that wrote inputs after public bug reports.

**Symptom** No test ran if a script printed a line, or a pattern was invalid. `CTEST_CUSTOM_POST_TEST` ran before the tests. A program that a fixture built was not found.

**Cause** All of stdout was parsed as JSON, and `ctest --show-only` ran in the build directory.

**Fix** The listing is found within the output. It runs in a temporary directory without the project's hooks, which run before and after the tests. `ctest` itself runs a test whose program is missing or whose pattern may be invalid.

**Test** `TestScriptsOfTheProjectRunAsUnderCTest` and `TestPatternsAndPropertiesFollowCTest` in `test/suites`.

**Cost** Two more starts of `ctest` for a project with `CTestCustom.cmake`.

**Wrong guesses and failed attempts** The first version left `CTEST_CUSTOM_PRE_TEST` to the listing, as CMake 3.25 runs it there. CMake 4.4 does not.
