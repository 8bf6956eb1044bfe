# operator-43: a running client failed once all controllers of its start were replaced
Ids: operator-43. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** `allstop ninja` and `allstop run` exited with code 3, although the pool was healthy and their configuration had been updated as the manual asks.

**Cause.** A client read its addresses once.

**Fix.** A client that finds no controller reads its configuration file again, and adds the new addresses. It uses only those of its own pool ([pool-8](pool-8.md)).

**Test.** `TestRunningClientOutlastsAllControllersOfItsStart` (test/operations).

**Cost.** None.
