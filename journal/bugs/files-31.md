# files-31: a linked repository that excludes its link to the project excludes the whole project
Ids: files-31. Tier 3. Status: no bug

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** `project/library` leads to a sibling, whose `.allstopignore` names a link back to the project. All commands run on the client.

**Cause.** An exclusion covers the target of an excluded link, and since f8d2eb4e the search finds such links in linked directories.

**End.** This is the answer of [the first rule of exclusion](../exclusion.md): a rule in a directory that the project links to "also excludes the target of a link that it matches".
The project links to the library, the library's rule matches its link `app`, and the target of that link is the project. The rule has no exception for a target that contains the project, and one would send files that a user has excluded.
The outputs stay right, and `--explain` names the excluded file. Removing the rule brings the commands back to the pool.

**Test.** `TestRuleOfALinkedRepositoryExcludesTheTargetOfItsLink` (internal/client/userfiles) asserts that the project's file is withheld.
