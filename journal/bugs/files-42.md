# files-42: excluding a directory disabled explicit rules for its links
Ids: files-42. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A rule withheld a file through a link in `local/sdk`, but a node received the file once `/local/` or `/local/**` was added.

**Cause.** In an excluded directory, outer rules applied only if they matched the link itself. A wildcard for the whole directory discarded all other rules too.

**Fix.** The rules apply below each link to a directory, and only the wildcard itself is discarded.

**Test.** `TestExclusionOfADirectoryKeepsOtherRulesForItsLinks` (internal/client/userfiles).

**Cost.** Each link to a directory in an excluded directory of the project is resolved before each command. With 10,000 such links, 32 trivial edges took 9 to 10 s instead of 2 s, and 6 s at b6c9d710 (one or two runs each on 3 shared cores).

**End.** Withdrawn by [the rules of exclusion](../exclusion.md): rules and links in an excluded directory no longer count. [Restored](link-in-excluded-directory-is-sent.md) since.
