# J30: a build on 6,500 slots of one host failed for lack of process ids

Tier 2. Status: not reproduced

**Found by** [the builds of 65,000 commands](../large-builds.md), with 52 nodes on a host whose `pid_max` is 32,768.

**Symptom.** A Ninja build failed after 13 s with `EAGAIN` from `fork`, and a build program had not ended after 115 s.

**Attempt.** That run needs four times the host's process ids, and exhausting those would harm everything else on a shared host, so it was not repeated.
The same refusal from an account's limit changes no result, and a run is discarded if the host may have reached its limit of threads.

**Test.** `TestForkThatTheAccountsLimitRefusesChangesNoResult` (test/recovery), `TestLimitOfTheHostIsAShortage` and `TestRunIsDiscardedIfTheHostMayHaveReachedItsThreadLimit` (internal/exec/command) pass.
No test can lower `pid_max` by itself before Linux 6.14. Whether the failed `fork` was the client's own, which those tests do not cover, was not recorded.
