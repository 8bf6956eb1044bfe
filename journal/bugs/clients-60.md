# clients-60: tests of a Ninja Multi-Config directory were dropped, and a failing suite passed

Ids: clients-60. Tier 1. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** `allstop test` ran only the tests that need no configuration, and exited with 0. `ctest` fails the others with "Test not available without configuration".

**Cause** `ctest --show-only=json-v1` omits a test whose command is `NOT_AVAILABLE`.

**Fix** During the listing, such a test gets a program that does not exist. It is therefore listed, and `ctest` itself evaluates its real definition, which fails it. `allstop test` still has no way to select a configuration.

**Test** `TestUnavailableTestOfAMultiConfigProjectFails` in `test/suites`.

**Cost** None.
