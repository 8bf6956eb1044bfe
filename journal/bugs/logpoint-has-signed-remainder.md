# logpoint-has-signed-remainder: an optimized remainder is signed

Ids: logpoint-has-signed-remainder. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `hash % bucket_count` was 18446744073709551485 instead of 485.

**Cause.** Delve's `DW_OP_mod` is signed.

**Fix.** It is replaced by a sequence of operations that computes the unsigned remainder. An expression that also has a branch counts as optimized out.

**Test.** `TestRemainderIsUnsigned` in internal/exec/condition, and `TestLogpointHasTheValueOfTheProgram/unsigned_remainder` in internal/exec/breakpoints.
