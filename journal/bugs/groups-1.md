# groups-1: a stop stays partial after its client has slept

Ids: groups-1. Tier 3. Status: no bug

**Found by** the model that made stops outlast a sleep. An independent model reproduced it.

**Symptom.** A Ninja or test build is stopped while a local command runs. After the client's sleep, the thread of that command is still `unreachable`, and the console asks for `refresh`.

**Cause.** Silence makes a new revision, but the return of a member does not: a revision rises only for a failure, a handover or a request.

**Attempt.** Each session refreshed by itself, which broke that rule in the fault suite ([absent-clients](../absent-clients.md#the-same-stop-afterwards)). A fix has to change the rule, and should treat returning nodes alike.

**Test.** `TestRefreshCompletesAStopOnceItsClientHasWoken` (test/outages).

**Closed.** [Three promises exclude it](../group-remainders.md#two-cases-that-cannot-be-decided).

**Reopened.** An independent model found no two runs that look alike after the wake. The test is expected to fail again.

**Ended as no bug.** The specified interface prescribes it: `revision` rises only when a thread becomes `unreachable` or `lost`, or on `refresh`, and it is `refresh` that adds the threads that confirmed late.
The rule for revisions is therefore no choice of this project. The test now requires that the stop stays partial after the wake, and that a refresh completes it.
