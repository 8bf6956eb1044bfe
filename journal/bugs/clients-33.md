# clients-33: with a relative WORKING_DIRECTORY, an installed program was tested

Ids: clients-33. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** The program of `PATH` ran instead of that in the working directory.

**Cause** ctest lists the tests from a temporary directory, in which the relative one is missing.

**Fix** ctest itself runs such a test, with the absolute directory.

**Test** `TestProgramIsFoundInARelativeWorkingDirectory` in `test/suites`.

**Cost** Such tests run on the client.
