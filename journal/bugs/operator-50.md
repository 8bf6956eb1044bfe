# operator-50: an `.allstopignore` that appeared during a build was not applied
Ids: operator-50. Tier 1. Status: fixed

**Found by** an independent model that tested disks, drains and access.

**Symptom.** An edge unpacked a file and the rule that excludes it into a directory that an earlier edge had used. The next compilation sent the file to a node.

**Cause.** The rules of a directory were read once for each build. The same held for the rules that a link passes to its target, for the search for such links, and for the check that decides whether the output of a local command may be sent.

**Fix.** Each observation of a directory compares the stamp of its `.allstopignore`. Each run of a command on the pool starts with a search for links, which concurrent runs share, and an alias is replaced when its rules change. The output policy searches again for each output until it has found a rule. A search only after an observed change was rejected, because no command need visit the directory with the new rule.

**Test.** `TestRulesThatChangeDuringABuildApplyToLaterJobs` (internal/client/userfiles), `TestOutputIsWithheldAfterAnIgnoreFileAppears` (internal/build/poolsession).

**Cost.** One more `lstat` for each observation of a directory. In a tree of 1,030 directories and 10,000 files without links, a repeated search takes 2 ms, or 6 ms if the root has rules. It delays each command on the pool. A build of 1,000 edges with 15,000 directories and 300 links, on 4 cores of a host with a load of about 60, one run each, before and after the fix: without rules 20.0 and 23.7 s (repeated: 19.6 and 24.2 s; client CPU time 4.4 and 18.7 s); with a rule in the root 23.5 and 29.3 s (release d0559017: 17.8 s); with only cache hits 1.0 and 2.0 s.
