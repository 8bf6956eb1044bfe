# K13: recording changes how a traced process behaves

Ids: K13, K16. Tier 2. Status: open

**Found by** the project's own journal ([transparent-recording.md](../transparent-recording.md), [test-reliability.md](../test-reliability.md)).

**Symptom.** Recording causes `EINTR` in a traced process and short pipe writes; its ARM64 code has never run. A local command can lose a descriptor, and early pids vary.

**Fix.** None. Nobody has attempted one yet.

**Test.** It has no test.
