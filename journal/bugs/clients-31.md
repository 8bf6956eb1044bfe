# clients-31: the timeout in CTestConfiguration.ini was ignored

Ids: clients-31. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** With `CTEST_NEW_FORMAT`, a test that timed out under ctest passed.

**Cause** Only `DartConfiguration.tcl` was read.

**Fix** `CTestConfiguration.ini` precedes it.

**Test** `TestDefaultTimeoutOfTheNewConfigurationFormatApplies` in `test/suites`.
