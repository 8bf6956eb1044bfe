# clients-42: a delegated test from discover_tests always failed

Ids: clients-42. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** Under CMake 4.4, a discovered test with a property that only `ctest` knows failed with `No tests were found!!!`.

**Cause** A delegated run reads the recorded calls of `add_test` and `set_tests_properties`, and `discover_tests` calls neither.

**Fix** Its calls are recorded too, with the directory in which the discovery ran.

**Test** `TestDelegatedTestFromDiscoverTestsHasTheResultOfCTest` in `test/suites`. It is skipped unless `PATH` has CMake 4.4.

**Cost** Each delegated test repeats the project's discovery commands.
