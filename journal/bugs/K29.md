# K29: a node did not start because its supervisor was killed

Ids: K29. Tier 2. Status: partly fixed (the sender of the original `SIGKILL` is unknown)

**Found by** the project's own journal ([test-reliability.md](../test-reliability.md)).

**Symptom.** A node once did not start, because its supervisor was killed. The supervisor can signal a pid that it has reaped.

**Fix.** After it has reaped a command's first process, the supervisor signals its group only while no process has that pid. The check and the signal are two calls, and a foreign group whose leader has exited too passes it.

**Test.** `TestSignalSparesAProcessThatReusesAReapedPID` in `internal/exec/command/supervisor`. The failed start has not been reproduced, and has no test.
