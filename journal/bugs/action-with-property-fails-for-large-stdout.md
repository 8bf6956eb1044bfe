# action-with-property-fails-for-large-stdout: a long output fails an action with a property

Ids: action-with-property-fails-for-large-stdout. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom** More than 4 MiB of stdout gave `FAILED_PRECONDITION`.

**Cause** A truncated output was a fallback to the client.

**Fix** With a property, the truncated output is the result, as the page of limits says.

**Test** `TestActionWithAPropertyMayTruncateItsOutputAndUseSharedMemory`.

**Cost** None.
