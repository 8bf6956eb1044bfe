# masked-value-in-path-is-sent: a masked value is sent inside a variable that starts with a slash

Ids: masked-value-in-path-is-sent. Tier 1. Status: fixed

**Found by** the tester of 73a5835b.

**Symptom.** A test with `REQUEST=/v1/status?token=$ENV{API_TOKEN}` ran on a node with the token. So did `TOKEN+=VALUE` in `MAKEFLAGS`.

**Cause.** Any absolute text counted as a path, and only two of Make's operators as an assignment.

**Fix.** Only the part of a path that exists on the client may contain a masked value. `PATH` keeps its exemption for absolute directories.

**Test.** `TestMaskedValueIsSentOnlyInsideAnExistingPath` in internal/build/remotesuite.
