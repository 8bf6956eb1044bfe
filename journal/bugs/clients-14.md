# clients-14: a test definition that is not UTF-8 was corrupted

Ids: clients-14. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** A test passed although its output matched a `FAIL_REGULAR_EXPRESSION` in Windows-1252. Arguments and variables had other bytes.

**Cause** The JSON listing of `ctest` decodes invalid UTF-8 to arbitrary code points.

**Fix** The recorded calls have the true bytes. `ctest` itself runs a test with such a call, and a suite with such a test name is refused.

**Test** `TestDefinitionsThatAreNotUTF8HaveTheResultsOfCTest` in `test/suites`.

**Cost** Those tests run on the client.
