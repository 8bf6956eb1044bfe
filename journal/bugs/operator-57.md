# operator-57: edges of linked packages ran on the client if the project had any rule
Ids: operator-57. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** With packages that link to each other, 0 of 60 edges ran on the pool.

**Cause.** Each repeated search for links extended the aliases of the previous one, until their number reached `maxAliasCount`.

**Fix.** A link passes to its target only the suffixes of each anchored pattern that remain after the path of the link. The rules then do not depend on that path, so each target has one alias, in which equal rule lists are merged. A first fix, which compared literal prefixes, missed rules such as `**/secrets/key.h`.

**Test.** `TestLinkedPackagesStayBelowTheAliasLimit`, `TestLinkedPackagesStayBelowTheAliasLimitWithALeadingWildcard` (internal/client/userfiles); `TestRebasedRulesExcludeTheSameEntries` (internal/store/workspace).

**Cost.** It is part of the measurement in [operator-59](operator-59.md).
