# files-47: a header precompiled in a tree that is searched once was sent
Ids: files-47. Tier 1. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** A script ran `gcc -x c-header` in an excluded SDK with its own `.allstopignore`. A node received the macro of an excluded header.

**Cause.** Base names were looked up in the directories of the last scan, which lacks a tree that is searched once.

**Fix.** They are looked up in the directories of all scans of the build.

**Test.** `TestHeaderPrecompiledInATreeThatIsSearchedOnceIsWithheld` (internal/client/userfiles).

**Cost.** Each check of a precompiled header also lists those trees, and their files can cause files-51. The time was not measured.
