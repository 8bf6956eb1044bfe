# files-45: excluding an unlistable directory of the project sent the target of a link in it
Ids: files-45. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** `volume` had mode 0711 and a nested rule for a link to `key.h`. Once `/volume/` was excluded, a node received that file.

**Cause.** The search ignored the error of listing an excluded directory.

**Fix.** Inside the project, that error makes the search incomplete whatever the rules say. Outside it, see [files-32](files-32.md).

**Test.** `TestNestedRuleOfAnExcludedUnlistableDirectoryAppliesToALinkTarget` (internal/client/userfiles).

**Cost.** An exclusion no longer avoids [files-34](files-34.md) inside the project. Commands run on the client until the directory is listable, unsearchable or moved.

**End.** Withdrawn by [the rules of exclusion](../exclusion.md): rules and links in an excluded directory no longer count. [Restored](link-in-excluded-directory-is-sent.md) since.
