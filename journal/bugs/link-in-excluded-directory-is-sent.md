# link-in-excluded-directory-is-sent: excluding a directory releases the targets of its links
Ids: link-in-excluded-directory-is-sent. Tier 1. Status: fixed

**Found by** a tester of e8326789.

**Symptom.** With `/local/sdk/link.h`, the link's target stayed on the client. Adding `/local/` sent it.

**Cause.** Walks did not enter excluded directories, whose scopes had no rules.

**Fix.** They keep their rules, and a walk enters them at the start of a build and after each new rule or alias, without their mounts. This restores files-42, -45 and -53.

**Test.** `TestAddingARuleNeverReleasesAFile` (internal/client/userfiles). Four tests that required the release now require the opposite, or are deleted.

**Cost.** A link in an excluded directory withholds what it would withhold elsewhere, so files-40 and -49 apply again.
