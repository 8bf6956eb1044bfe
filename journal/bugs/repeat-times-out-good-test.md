# repeat-times-out-good-test: interception makes a repeated test time out

Ids: repeat-times-out-good-test. Tier 2. Status: fixed, except under `--label`

**Found by** a tester of e8326789.

**Symptom** A test with 600,000 calls of `stat` took 0.6 s under `ctest`, and exceeded its timeout of 4 s under `--repeat`.

**Cause** Each call costs a round trip to the agent, and a timeout on a node stood under `--repeat` and `--label`.

**Fix** A timeout is no result if the test's calls, at 100 µs each, make up a tenth of it. The test then runs on the client. The rule counts calls instead of measuring them: the switches to the agent and back cannot be measured there, and a count does not depend on the host's load.

Under `--label` the timeout still stands. The same rule was tried there, and let a pass on the client replace a real hang on the chosen nodes.

Leaving the agent's measured time out of the timeout was examined next. A test with 500,000 calls of `stat` took 0.37 to 0.48 s under `ctest`, and 15.1 to 17.2 s on a node of a busy host, in three runs. The agent spent 12.0 to 13.6 s of that on the calls. The rest is still eight times the local duration, and a test that hangs while it polls would get five times its timeout. It was not adopted.

**Test** `TestTimeoutAfterManyInterceptedCallsDoesNotStand`. `TestInterceptionMakesNoLabelledTestTimeOut` is an expected failure.

**Cost** A test that hangs while it polls the file system that often leaves its stacks on the client only.
