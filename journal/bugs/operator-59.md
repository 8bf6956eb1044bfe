# operator-59: the target of an excluded link was sent if the directory with the rule was a link
Ids: operator-59. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of operator-50 to operator-55.

**Symptom.** A node received a file although a linked directory excluded a link to it.

**Cause.** The search for links did not enter linked directories outside the project. A first fix entered only those with an `.allstopignore` in or above them. The search also skipped the links through which another one resolves, and carried a rule through only one more link each time.

**Fix.** The search follows all links, except those that are excluded themselves, records each link of a chain, and repeats until no alias changes. It also covers a directory that a command names, if an `.allstopignore` is in or above it. If it cannot list a directory that is searchable and not excluded, or visits more than 100,000 directories and links outside the project, no file is sent and every command runs on the client. The policy for the output of local commands uses the same search. A directory outside the project to which no link leads is otherwise not searched.

**Test.** `TestRulesOutsideTheProjectApplyToLinkTargets`, `TestIncompleteLinkScanWithholdsAllFiles` (internal/client/userfiles).

**Cost.** 200 small compilations, with the pool and the client on 3 cores of a host with a load of about 45, two runs each. All edges ran on the pool.

| Link in the project | Rules in the root | Before, s | After, s |
|---|---|---|---|
| None | No | 6.2, 6.4 | 5.8, 5.9 |
| None | Yes | 6.2, 5.3 | 5.5, 5.5 |
| `/usr/include` (824 directories, 118 links) | No | 6.1, 6.5 | 6.6, 6.5 |
| `/usr/include` | Yes | 6.3, 6.8 | 6.8, 7.0 |
| `/usr` (17,120 directories, 5,718 links) | No | 6.0, 5.3 | 10.2, 6.4 |
| `/usr` | Yes | 6.0, 6.1 | 10.3, 10.9 |
