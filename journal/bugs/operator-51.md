# operator-51: the target of an excluded link was sent if only a subdirectory had rules
Ids: operator-51. Tier 1. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** `module/.allstopignore` excluded a link to `../key.h`, and a node received `key.h`.

**Cause.** `scanLinks` returned at a root without rules.

**Fix.** `workspace.IgnoreScanner` lists the links and `.allstopignore` files below such a root. The links are examined until no further one gets rules through an alias of its directory.

**Test.** Two new cases of `TestExclusionsApplyByEveryPath` (internal/client/userfiles).

**Cost.** Every build reads all directories of its project once. See operator-50 for the later searches.
