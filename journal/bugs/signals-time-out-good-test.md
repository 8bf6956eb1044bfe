# signals-time-out-good-test: the client's tracer makes a test time out

Ids: signals-time-out-good-test. Tier 1. Status: fixed after a timeout on a node

**Found by** a tester, during the fixes to e8326789.

**Symptom** A test with 400,000 handled signals took 0.74 s under `ctest`, and exceeded 3 s on a node and on the client.

**Cause** Both trace the test to record crashes, so each signal is a stop.

**Fix** After a timeout on a node, the run on the client has no tracer. A test that begins on the client, or moves there for another reason, is still traced; `ALLSTOP_TRACE_CRASHES=0` avoids that.

**Test** `TestRunAfterATimeoutOnANodeHasNoTracer`. `TestTracerOfTheClientMakesNoTestTimeOut` is an expected failure.

**Cost** A crash in that run leaves no stack.
