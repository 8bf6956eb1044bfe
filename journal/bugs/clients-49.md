# clients-49: a hyphen after a range matched other text than in CTest

Ids: clients-49. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** With `FAIL_REGULAR_EXPRESSION "leak in [a-z0-9-_]+"`, the output `leak in Parser` failed under `ctest` and passed under `allstop test`.

**Cause** In CMake the end of a range can start another, here `9-_`. Go takes that hyphen literally.

**Fix** A bracket expression is translated character by character, by CMake's rule.

**Test** `TestHyphenInABracketMatchesAsInCTest` in `test/suites`.

**Cost** None.
