# pool-8: a running client reported the result of another pool's build
Ids: pool-8. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of the pool.

**Symptom.** Two pools had one certificate authority. The configuration file was switched to the second while `allstop run` followed b-1 of the first, whose controllers then restarted. It printed the result of the second pool's b-1.

**Cause.** The fix of [operator-43](operator-43.md) adopted any address in the file.

**Fix.** Each lookup of a route returns the pool id. A client records the first one, and treats a controller with another as unavailable. Its clones and its watchdog inherit the id.

**Test.** `TestRunningClientRefusesAnotherPoolInItsConfiguration` (test/operations).

**Cost.** A client that no controller has answered yet does not read its file again. A running client must be restarted if the pool at its addresses gets a new identity.
