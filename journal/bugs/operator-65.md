# operator-65: the refusal of restored controllers counted as a usage error

Ids: operator-65. Tier 2. Status: fixed

**Found by** an independent model that tested the operator's tools.

**Symptom.** While nodes refused the controllers, `ps` exited with 2, and `allstop ninja` did too instead of building locally.

**Cause.** The refusal had the code FAILED_PRECONDITION, which means a wrong request.

**Fix.** It has the code DATA_LOSS, which gives exit code 3 without retries. A build that cannot start for it runs locally.

**Test.** `TestRefusalOfRestoredControllersIsAClusterError` (test/operations).

**Cost.** None.
