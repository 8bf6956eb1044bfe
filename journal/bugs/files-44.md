# files-44: a public precompiled header was withheld because of a base name
Ids: files-44. Tier 3. Status: fixed

**Found by** an independent model that tested the fixes of exclusions.

**Symptom.** The user of a precompiled `../src/config.h` ran on the client, because an unused `/config.h` was excluded.

**Cause.** The check tried the suffixes of each embedded path, although the whole path resolved.

**Fix.** It stops if the whole string names a file in the build directory, or a suffix is the absolute path of one.

**Test.** `TestPublicPrecompiledHeaderIsSent` (internal/client/userfiles).

**Cost.** None.
