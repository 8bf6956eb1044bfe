# operator-50: an `.allstopignore` that appeared during a build was not applied
Ids: operator-50. Tier 1. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** An edge unpacked a file and the rule that excludes it into a directory that an earlier edge had used. The next compilation sent the file to a node.

**Cause.** The rules of a directory were read once for each build. The same held for the rules that a link passes to its target, for the search for such links, and for the check that decides whether the output of a local command may be sent.

**Fix.** Each observation of a directory compares the stamp of its `.allstopignore`. Each run of a command on the pool starts with a search for links, which concurrent runs share, and an alias is replaced when its rules change. The output policy searches again for each output until it has found a rule. A search only after an observed change was rejected, because no command need visit the directory with the new rule.

**Test.** `TestRulesThatChangeDuringABuildApplyToLaterJobs` (internal/client/userfiles), `TestOutputIsWithheldAfterAnIgnoreFileAppears` (internal/build/poolsession).

**Cost.** One more `lstat` for each observation of a directory. In a tree of 1,030 directories and 10,000 files without links, a repeated search takes 2 ms, or 6 ms if the root has rules. It delays each command on the pool; the effect on a whole build was not measured.
