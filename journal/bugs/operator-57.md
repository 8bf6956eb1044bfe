# operator-57: edges of linked packages ran on the client if the project had any rule
Ids: operator-57. Tier 3. Status: partly fixed (open for an anchored rule with a leading wildcard)

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** With packages that link to each other, 0 of 60 edges ran on the pool.

**Cause.** Each repeated search for links extended the aliases of the previous one, until their number reached `maxAliasCount`.

**Fix.** An alias drops the anchored rules whose literal prefix cannot match below it, and aliases without anchored rules are merged into one. A rule such as `**/secrets/key.h` still needs an alias for each path, and reaches the limit.

**Test.** `TestLinkedPackagesStayBelowTheAliasLimit`; `TestLinkedPackagesStayBelowTheAliasLimitWithALeadingWildcard` is expected to fail (internal/client/userfiles).

**Cost.** Not measured.
