# extended-variable-is-not-masked: a test that extends a masked variable sends its value
Ids: extended-variable-is-not-masked. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `ENVIRONMENT_MODIFICATION` sent the user's `JAVA_TOOL_OPTIONS`, which the summary called masked.

**Cause.** A test's own variables were sent unexamined.

**Fix.** A test runs on the client if one of them contains a masked value, and debuggers get the placeholder. In a variable of another name, that needs 8 bytes and a value that is no list of absolute paths.

**Test.** `TestMaskedValueIsSentInsideNoOther` (internal/build/remotesuite).
