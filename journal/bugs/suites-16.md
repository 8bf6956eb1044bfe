# suites-16: a discarded run stayed on its node

Ids: suites-16, suites-19. Tier 1. Status: fixed

**Found by** an independent model that tested the test runner.

**Symptom** `inspect` and `gdb` showed the crash of a node's run, although the client's had given the outcome. A timed-out run kept its port through all retries.

**Cause** A thread keeps its failed command across calls to the client.

**Fix** The thread of a test releases it before a run on the client. That of an edge releases it if the client's run has ended with another exit code.

**Test** `TestDebuggerShowsTheRunThatGaveTheOutcome` and `TestRetryDoesNotMeetTheProcessesOfATimedOutRun` in `test/suites`.

**Cost** None.

**Wrong guesses and failed attempts** Releasing at every `run_on_client` failed `TestDebugger` in `test/ninjapool`: only a node can export a failed edge, or open it for another machine. An edge that fails on both with one exit code therefore still shows the node's run.
