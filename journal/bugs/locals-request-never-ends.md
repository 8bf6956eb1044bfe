# locals-request-never-ends: a request for native variables never ends

Ids: locals-request-never-ends. Tier 2. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** `Locals` hung at a `std::map` that was not constructed yet, and so did every later request of the stop.

**Cause.** GDB's pretty-printer loops, and no command of GDB had a timeout.

**Fix.** A command that reads a value has 15 s, and any other, which may load symbols, 5 minutes. GDB then ends, the error names the variable, and the next request starts another GDB. Repeating the request without printers was rejected, since the editor's references to children would then mean other values.

**Test.** `TestEndlessPrettyPrinterFailsOnlyItsRequest` in test/native.
