# clients-29: a very large TIMEOUT expired at once

Ids: clients-29. Tier 2. Status: fixed

**Found by** an independent model that tested the clients.

**Symptom** With `TIMEOUT 9999999999` a test timed out on a node.

**Cause** The conversion to nanoseconds overflowed.

**Fix** A timeout is at most a century.

**Test** `TestVeryLargeTimeoutDoesNotExpire` in `test/suites`.
