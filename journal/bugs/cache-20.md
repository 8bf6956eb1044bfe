# cache-20: an ignored link keeps commands that use its target off the pool

Ids: cache-20. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of the cache and of exclusions.

**Symptom.** With `sysroot` in `.allstopignore` and a link `sysroot -> /usr`, every compilation runs on the client. The reason does not name the link.

**Cause.** Since the fix of cache-3, an ignored link excludes its whole target (`scanLinks` in `userfiles/exclusions.go`).

**Fix.** The reason names the link. The target stays excluded, as `docs/security.md` promises.

**Test.** `TestReasonForAnExcludedTargetNamesItsLink` in `test/ninjaparity`.
