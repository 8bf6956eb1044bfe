# straggler-uses-cache: an edge that stopped at a breakpoint gets its cached result

Ids: straggler-uses-cache. Tier 3. Status: fixed

**Found by** reading the one failure of `TestEdgeThatStoppedAtBreakpointBypassesCache` on a slow host, in which the session with the breakpoint lacked `"cached": 0`.

**Symptom.** After a breakpoint an edge must run despite the cache. If that run took 2 s longer than twice its logged duration, it was cancelled, and the build took the cached result.

**Cause.** The client repeats a straggler on a second thread. That thread passes the breakpoints, so its node had no reason to bypass the cache, and it always won.

**Fix.** The second thread always bypasses the cache. The first has either missed it or must not use it.

**Test.** `TestRepeatedStragglerBypassesTheCache` in test/ninjapool failed without the fix. The log of the first failure was cut short, so that it had this cause is an inference.
